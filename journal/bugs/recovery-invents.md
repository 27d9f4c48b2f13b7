# A recovery applied writes that were never committed

**Found by** a model's reading of the code.

**How it showed.** A leader is cut off, and logs a write. The other two elect another, go on, and are then lost. The range was recovered with that write.

**The cause.** A recovery applies a replica's whole log, since the last acknowledged writes lie beyond its commit index.

**The fix.** Only the leader that proposed a command answers it, and only once it has applied it. So a process that has led knows which entries of its term it never acknowledged.
A recovery leaves those out if the range map has seen a later term, and the node keeps them in a file. That needs cluster version 5.

**A failed attempt.** We first left out every entry beyond a former leader's saved commit index, even after a restart. That index is saved only with the next entries, so a leader that lost power 15 s after its last write was recovered without that write.
Two stories lost a row by it, in two seeds of six.

**What is left.** A leader that has restarted has the same disk whether or not it acknowledged its last entries, so those are still applied. Their clients were never told that they had failed, but a retry may have been.
Telling the two apart takes a second sync before every answer. And an older version beneath a bad block can still show, among the keys that the plan names as perhaps out of date.
Leaving those rows out would delete the only copy of every sound row that lies between the block's bounds.

**The test** is `whole.TestARecoveryAppliesNoWriteThatADeposedLeaderLoggedAlone`.
