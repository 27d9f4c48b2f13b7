# A short transaction on long rows took every replica past its memory limit

**Found by** a model-run stress test. The manual had listed it as an exception to `--memory-limit`. A review added that a batch of 4 GiB would panic the store at every replay.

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
A leader's room began at 192 MiB. With 20 clients sending 16 MB of puts to five nodes at the least limit, a node still reached 544 and 615 MiB, where the last release reached 650. At 64 MiB, three runs peaked at 415 to 447 MiB.
The first save within a batch was in the voters' loop, which observers do not use.

A limit of 16 MiB would have refused a delete of 10,000 rows of 1.7 KB, which is an ordinary request. Dropping long rows from their locks, and reading them again at the commit, would have needed a change to previews, and bounds no time.

**What is left.** In a later run, the same flood of 16 MB puts followed the floods of adds, with the snapshot still held, and one node of five reached 554 MiB with a limit of 512. The floods of adds stayed under 440 MiB.
The likely reason is that a leader counts a command only until it is answered, and a follower counts nothing, though both hold a prepared transaction's rows until its commit.

A heap profile of a node at its peak showed that this is only a part. One node held a large transaction at every stage at once: its body, a leader's request, entries in frames and read back from the log, decoded commands, old rows, and batches.
No stage had more than about a quarter. A command was decoded before it asked for its turn, so every worker that waited held a second copy. Its entry now counts first (`replica.TestAHugeEntryIsNotDecodedUntilItsTurn`).
That is not enough: three runs on a busy machine then peaked at 432, 591 and 453 MiB.

We weighed counting a prepare until its commit. At the least limit a leader has room for one large command, so a transaction with two ranges on one node would refuse itself, and one that a dead range left prepared would stop large writes to all tables.
A true bound needs a transaction to reserve room on all of its replicas' nodes before it begins, which is a new protocol. We did not build it.

**Cost.** A transaction that replaces over 32 MiB is refused, and must be sent in parts. One that adds to or deletes rows of over about 64 KiB takes one more Raft round for each doubling of its allowance, up to about nine.
At 512 MiB a node coordinates one or two of those at a time. Commands have a new field. An entry of an earlier release that is too large is still replayed whole.
