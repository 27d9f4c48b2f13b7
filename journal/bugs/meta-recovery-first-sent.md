# After a meta recovery, a retry must say when it was first sent

**The rule.** After a recovery of the meta group, a change with no recorded outcome runs only if it is conditional, or was first sent after the recovery.

**The problem.** One node of three is down. A job deletes a table with an id and a date, and the other two nodes are lost. The operator recovers from the third, deletes the table again, and creates a new one. The job's retry deleted that, with 100 acknowledged rows (2 runs of 2).
Two earlier fixes, [for deletions](meta-recovery-repeats-deletion.md) and [for drops](meta-recovery-repeats-column-drop.md), refused the requests of which some survivor had a trace. We believed that only a lag of over 256 changes got past them. A lag of one is enough, if no survivor has heard of it.
Each retry has a new date, so no list of remembered requests can be complete. Only the client knows that its request is old.

**The design.** The client repeats the date of its first try in `Tidemark-First-Sent`. The recovery records one date, and the machine compares the two (`meta/refound_outcomes.go`).

- Dates, and not the cluster's times, are compared. The recovered group's time may be behind that of the lost one, but dates skip 16 eras of 90 days at a recovery. The recorded date lies in that gap, so a client's clock would have to be 45 days wrong to cross it.
- A first date in the future gets 409 at every try, also before any recovery. A Unix time could otherwise pass for later than every recovery.
- The Go client renews its first date until a try may have acted, so a wrong clock or a wait for the recovery does not condemn the request.
- A request without an id is dated by its node, for that node's own retries.
- A node asks for the outcome before work that the meta group does not do itself, such as a split. That question gets the refusal too.

| Option | Why not |
|---|---|
| A longer list of ids in the catalog | The survivor may have heard of none of them. |
| Demand `If-Match` of every change | A creation or a load has no tag to give. |
| Demand the header only for 10 minutes | An admin's retry is promised its answer for good. |
| Turn the header into a time of the present era, as the prototype did | A later outage begins another era, and a request that spans it would be refused. A recall was also let through, since it is overdue by design. |
| Keep the old lists for a recovery at version 5 | They leave the loss. The recovery needs this release on every running node, so it raises the cluster to version 6 instead. |

**The cost.** On a cluster that has been recovered, programs that send an id must add the header for good, and the admin commands of 0.5 are refused. A recovery ends the way back to 0.5. A cluster that 0.5 recovered takes the rule at `upgrade finish`.
The catalog loses up to 4.6 kB. What format 5 did with its lists stays in `meta/replay_recoveries.go`, for old logs.

**What it does not cover.** A client that gives a new first date with an old id has called its request new. Transactions and the creation of exports have their own records, and do not read the header.

The fault suite's plain HTTP clients send the header too. Without it they got 428 after a recovery, which failed the check that an admin's change applies once.

**Tests.** `recovery.TestAfterARecoveryOnlyAConditionalOrALaterChangeRuns`, `recovery.TestTheRuleForRetriesHoldsWhateverVersionTheRecoveryFound`, `recovery.TestNoRetryRepeatsAChangeThatTheFounderLaggedFarBehind` at lags of 0, 256 and 1,000, and `whole.TestNoRetryTakesALaterKeyAfterTheMetaGroupsRecovery`.

**A model-run tester** retried a rotation, a deletion, a snapshot and a schedule on real nodes, with an old date, none, a Unix time, and `If-Match` of `*` or a wrong tag. All were refused. In one recovery under load, 150 transactions over three ranges were sent again, and each had then applied exactly once. The retry of one that the plan lists as torn was not seen to repeat a part, but nothing here rules that out.
