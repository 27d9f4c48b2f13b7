# A recovery applied writes that were never committed

**Found by** a model's reading of the code.

**How it showed.** A leader is cut off, and logs a write. The other two elect another, go on, and are then lost. The range was recovered with that write.

**The cause.** A recovery applies a replica's whole log, since the last acknowledged writes lie beyond its commit index.

**The fix** has two parts.

1. From cluster version 5, a leader reports its term's first index once that entry is committed, and the range map keeps the last eight. From there on, no entry of an earlier term was ever committed. A recovery leaves those out, and their node keeps them in a file.
   With only the last term's index, the test failed about once in twenty runs, presumably when the leadership had moved again.
2. Whatever else lies beyond the known commit index is kept, and each transaction that it decides is listed as *unconfirmed*. Only one of a single round can be, since a prepare waits for its verdict, and a commit has had one.

An earlier fix left out what a process knew that it had never acknowledged. That did not outlast a restart, and dropped entries that the next leader had committed.

**A failed attempt.** We first left out every entry beyond a former leader's saved commit index, even after a restart. That index is saved only with the next entries, so a leader that lost power 15 s after its last write was recovered without that write.
Two stories lost a row by it, in two seeds of six.

**Why the second part cannot go.** A leader logs a write and sends it. In one history a follower logs it, the leader answers its client, and loses power before it writes again. In the other, no follower gets it. Both followers are then lost.
The leader's disk is the same in both. A second sync before each answer would only move the case: the leader fails before it, the followers commit the write under a new leader, answer a retry, and are lost before any other node hears of them.
So no rule can both keep every acknowledged write and drop every uncommitted one, unless each write waits for a node outside the two that are lost, and then a range could not serve with one node down.

**An older version beneath a bad block** used to show as the current row. Leaving out all rows between the block's bounds could empty a range for the sake of three rows. But the block's file has a Bloom filter, which says which of them it may have had.
Just those are left out, and the range's founder writes them to a file. That costs about one sound row in a hundred between the bounds, or all of them if the filter is unreadable too.
A replica that lagged still gave its rows in place of another's bad block, which was [fixed later](recovery-drops-committed-add.md).

**The tests** are `whole.TestARecoveryAppliesNoWriteThatADeposedLeaderLoggedAlone`, `whole.TestARecoveryAppliesNoWriteThatARestartedLeaderLoggedAlone`, `whole.TestARecoveryNamesAWriteWhoseFateNobodyKnows`, `whole.TestARecoveryShowsNoOlderVersionFromBeneathABadBlock`, and [the model](recovery-tears.md).
