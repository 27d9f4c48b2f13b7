# A recovery kept part of a transaction, and did not name it

**Found by** a model's reading of the code.

**How it showed.** A transaction writes to two ranges. One is recovered from a replica that never heard of it, or that has its prepare but not its commit, whose verdict has been forgotten. The other range keeps its half.

**The cause.** Once every range had logged a commit, nothing recorded which ranges took part.

**The fix.** A request for a verdict names its ranges, each by two checksums of its span, and the meta group keeps a *trail* of the commits (`meta/trail.go`). A recovery compares that with its source.

- A commit gets its timestamp after its prepares. So a replica has the prepare of every commit up to the highest write in the *committed* part of its log.
- If it has a commit's prepare and no outcome, the recovered range applies that commit ahead of its first command, and the transaction is whole. Putting the verdict back in the meta group would not do, since a range that asks about a forgotten commit lets later writes pass it.
- Any other commit that it lacks is listed as torn, in the plan and in the lasting record.

**The trail is bounded.** While all nodes are well it covers 30 s, and otherwise 64 MiB, which is two million commits of two ranges. Those of a range that is down are kept beyond that. For each range it remembers the last commit that it dropped.
If that is later than the source, as for commits from before cluster version 5, the recovery names the rest by the timestamp after which they lie. It does so too for a source that has missed a split, since a transaction of one round passes no meta group.
At 50,000 commits a second, the list is thus complete only for a source that was under 40 s behind. Without a replica or its state, every commit in the trail is listed, though some may be whole.

| Option | Against |
|---|---|
| Keep each verdict until every member of its ranges has logged the commit | One node's reboot would leave millions of records in the meta group. |
| Each range keeps the other participants of its commits | It is a second write for each commit on every replica, and splits, snapshots and mending would all have to carry it. |
| List the rows of other ranges whose versions are later than the source | Most are of whole transactions, and a row that was written again is missed. |
| Only give the timestamp after which any may be torn | It can never say that none is, which is the usual case. |

**What the model found.** `recovery.TestNoOrderOfEventsLetsARecoveryTearOrInventSilently` runs the real machines through 111,493 histories of two attempts, and recovers each. It has no splits.
A deposed leader can log findings that raise a prepared attempt's lower bound above its real timestamp, and the first draft took that bound to show that the trail was complete. That draft also listed a commit that had only been waiting for its turn.

**What it costs.** Each verdict carries 8 bytes more for each range, and each meta replica writes 33 bytes for a commit of two ranges, in pages of 16 KiB. No round is added. A transaction of one round pays nothing.

**The tests** of whole nodes are `whole.TestARecoveryLeavesEachTransactionWholeOrNamesIt` and `whole.TestATransactionThatIsInFlightWhenAStateIsLostIsWholeOrNamed`.
