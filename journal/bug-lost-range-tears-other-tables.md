# A lost range took acknowledged rows from healthy tables

**Found by** a model-run test of the core.

**How it showed.** Transactions put a row in each of three tables. Two nodes lost their disks, which took a majority of only the first table's range. A healthy table could then not be exported, which by the manual marked it as the one to delete. Once the lost table was deleted, an acknowledged transaction was in one healthy table and not in the other.

**Cause.** The client was answered after a preview, when only the anchor's log had the outcome. The purge passes over a lost range, and a purged anchor was taken as proof of an abort.

**Fix.** A transaction over several tables is answered only once every range has logged the commit. One within a table keeps its previews, since a lost range means that the whole table is loaded again.

That leaves a transaction in flight, which one healthy range has logged and another has not. So if the other tables have several ranges in it, one is told first, and keeps a copy of the decision. It finishes the rest as an anchor would, without waiting for the lost table to be deleted.
Giving every participant the list of all the others would be simpler, but grows with the square of their number, and a transaction may span 10,000 ranges.

The manual says how to find the lost table.

**What failed.** We meant to have the anchor's surviving replica announce the decisions that it had applied. But a follower hears of a commit only with a later message, so it would lack the very decisions that matter. Those in its log may never have been committed.

**Test.** `txn.TestACommitIsInTheLogsOfOtherTablesBeforeItIsAnswered` and `txn.TestAWitnessFinishesACommitWhoseAnchorIsLost`.

**What is left.** An attempt that no healthy range knows the outcome of keeps its rows locked, and holds up their table's exports, until the lost table is deleted. Only the anchor could say that it is safe to abort.
A transaction that was never acknowledged can still be torn if another range logs its commit before the witness does, as when the witness has no leader, and the coordinator and the anchor are then both lost.

**Cost.** One more Raft round for a transaction over two tables, and two for one with a witness. On three nodes of a crowded machine, in two runs of 3 s each, one client's commits a second fell from about 145 to 90 and 117 over two tables, and from 133 to 90 over three.
With 64 clients the difference was lost in the noise: 3,400 to 4,300 a second before, and 3,000 to 4,900 after, over two tables.
