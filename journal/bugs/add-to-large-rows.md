# A short transaction on long rows took every replica past its memory limit

**Found by** a model-run stress test. The manual had listed it as an exception to `--memory-limit`. A model-run review added that a batch of 4 GiB would panic the store at every replay.

**How it showed.** One transaction of 60 KB, with an `add` to each of 800 rows of 1 MB, took nodes with a limit of 512 MiB far past it.

**Cause.** Admission weighed a transaction by its body. What a replica holds depends on the rows that the transaction *replaces*: the old row, the new one, its history and the batch.
Nothing knew their size until a range read them. Deletes, and short puts over long rows, did the same. Each node also bounded only what it sent, so a leader took the sum of all nodes.

**Fix.** There are four bounds, because each leaves a way round the others.

| Bound | What it stops |
|---|---|
| A prepare or a one-phase commit carries an *allowance* of stored bytes. A range stops reading once that is passed, and answers `Heavy`. A transaction may have 32 MiB in all its ranges together, and gets 413 beyond that. | One large transaction. |
| The first allowance is what the body already paid for. To raise it, the coordinator lets go of its locks, and waits at a gate of its own. | Many transactions of a few long rows each, which counted as light. |
| A leader's node bounds the large commands that it has taken and not answered, by their bytes or by half of their allowance. It refuses before proposing, and the client gets 429. | Many nodes that send to one leader. |
| A replica saves in the middle of a batch once it has buffered 4 MiB, and a node applies only a few commands of that size at once: one at the least limit. | A follower's backlog, a replay, and a node that follows several busy leaders. |

The coordinator divides what is left of the allowance among the batches that are still unprepared, in proportion to their writes. A round either prepares some batch, or proves that the total is over.
So the limit does not depend on how the table is split. The 413 is recorded under the idempotency key like a failed condition, so a repeat of a committed transaction gets its timestamp even if the rows have grown since.
Old entries have no allowance, and apply as they did. `load` halves a batch that gets 413. A write that adds thousands of times to one row copied the row for each add, and copies it once for each column.

**Test.** `txn.TestTheRowsThatATransactionReplacesAreBounded`, `txn.TestATransactionAsksForRoomBeforeItHoldsLargeRows`, `txn.TestARepeatGetsItsCommitThoughItsRowsHaveGrownTooLarge`,
`txn.TestASwampedLeaderRefusesATransactionAsBusy`, `route.TestALeadersRoomForLargeCommands`, `replica.TestShortEntriesThatRewriteLongRowsDoNotFillTheBuffer`, `replica.TestOnlyHugeCommandsWaitForATurn` and `load.TestABatchThatReplacesTooMuchIsSentInParts`.

**What failed.** The first version had a leader count only a command's own bytes, and had no turns for applying. It passed the original case. Then 60 clients sent five nodes transactions of 33 adds to rows of 1 MB, with a snapshot held, and a node reached 528 MiB.
Weighing by the allowance did not help: the next run reached 661 MiB, because a node follows three leaders, and each had let one transaction through. With the turns, that part peaked at 415 MiB.
A leader's room began at 192 MiB. With 20 clients sending 16 MB of puts to five nodes at the least limit, a node still reached 544 and 615 MiB, where release 0.2 reached 650. At 64 MiB, three runs peaked at 415 to 447 MiB.
The first save within a batch was in the voters' loop, which observers do not use.

A limit of 16 MiB would have refused a delete of 10,000 rows of 1.7 KB, which is an ordinary request. Dropping long rows from their locks, and reading them again at the commit, would have needed a change to previews, and bounds no time.

**Cost.** A transaction that replaces over 32 MiB is refused, and must be sent in parts. One that adds to or deletes rows of over about 64 KiB takes one more Raft round for each doubling of its allowance, up to about nine.
At 512 MiB a node coordinates one or two of those at a time. Commands have a new field. An entry of an earlier release that is too large is still replayed whole.

## When every node is flooded

With five nodes at the least limit, all flooded with 16 MB transactions, one still reached 500 to 590 MiB. Heap profiles at the peaks showed a large transaction at every stage at once, and no stage had more than a quarter.
Each of a node's roles had its own bound, but nothing bounded their sum. A harder flood showed more: three nodes with full row caches, 32 ranges, a held snapshot, adds to 33 rows of 1 MB, and a node that was paused or killed.

| Found | Change | Test |
|---|---|---|
| A node coordinated one transaction, led a second, and followed several more. | A transaction of 3 MiB or more reserves room on all of its nodes before it sends a row (`route/reserve.go`). | `route.TestTwoOfTheLargestTransactionsDoNotMeetOnAFollower`, `route.TestANodeThatIsGoneKeepsNoRoomAndHoldsNobodyUp` |
| A follower that was behind held one committed entry for each range. | It leaves a large entry in its log until it applies it. | `replica.TestAFollowerLeavesAHugeEntryInItsLogUntilItsTurn` |
| The store's batches came to 237 MB. Pebble keeps a large one on the heap until it is flushed, and each open cursor kept it for a second more. | A large batch waits for the earlier ones, and cursors close once a memtable's worth has been written. | `store.TestLargeBatchesDoNotPileUpInMemory` |
| Sixteen compactions that stood still held 130 MB of blocks with long rows. | A small node begins four. | |
| A request and its rows were copied as they were decoded, and the log wrote up to 32 MB at once. | They share the memory that they came in, and a write stays within 16 MiB unless one job has more. | |
| A collector that was out of room still allowed a quarter of the live heap as garbage. | It allows an eighth. | `memory.TestTheRuntimeGetsWhatTheRestOfTheProcessLeaves` |
| A leader with no room refused a command whose bytes it had already received. | Commands wait in a bounded line for a second. | `route.TestALeadersRoomForLargeCommands` |

`TestFiveFloodedNodesKeepToTheLeastMemoryLimit` runs the first flood. In single runs of longer floods on three cores, five nodes now peaked at 421 MiB, against 535, and the harder flood at 458 MiB.
Small nodes also commit more: 44 and 48 transactions of 16 MB in 12 s, against 26 to 33, since bytes are no longer sent only to be refused.

**What failed.** We first weighed counting a prepare at its leader until its commit. A transaction with two ranges on one node would have refused itself, and followers would still have counted nothing.
Reservations alone passed the first flood, and we took the bug for fixed. The harder flood then reached 543 MiB, nearly all of it in the store. With 4 MiB as the least size that reserves, a flood of transactions just under that reached 471 MiB.

A third flood stopped one node of three again and again, for up to 2.5 s at a time, while it had 40 or 80 ranges. That took nodes to 795 MiB, through whatever is bounded for each range and not for the node.

| Found | Change | Test |
|---|---|---|
| A leader read one large entry for each range in which a follower was behind, all at once: 336 MB. | Entries over a range's share are resent within one room for each follower's node, and another for ranges whose writes wait for it. At first all shared one room, in which a slow follower could hold up a sound one. | `replica.TestOversizedEntriesAreResentOnlyAsThereIsRoom`, `replica.TestAFollowerThatWritesComeToNeedWaitsForNoOtherResend` |
| A follower that was behind held up to 2 MB of hints for each range. We first took those for prepared rows. | Hints keep to the range's share. | `machinestore.TestAHintServesOnlyItsOwnCommandAndKey` |
| Each snapshot's view kept the large batches of its moment. | They are flushed first. | `store.TestAViewThatFollowsLightenKeepsNoLargeBatch` |
| Cutting the log held the entries that it moved twice. | Its buffer is sized first. | |

**Cost.** A transaction that reserves makes one round trip to each of its nodes, one after another, and again whenever its allowance grows. The batches of `load` are too small to reserve.
At 512 MiB, a large transaction that waits for a lock or a failover keeps other large ones off its nodes for up to 5 s, and they get 429. A reservation is only advice, so the bound is not a proof: a node that is silent is left out.
