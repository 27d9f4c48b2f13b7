# A dropped column's values stayed in earlier saved states

**Found by** a model-run tester.

**How it showed.** A node was restarted just after a transaction of several ranges. Six minutes after a column's drop, hundreds of its values were still in the store's files, though the rows and the log were clean.

**Cause.** A range's saved state has the rows of its prepared transactions, and so does its spare. A later state only hides those until a compaction happens to take both, and erasing compacted only the rows.

**Fix.** All states and spares are compacted whenever the log is wiped, which follows a drop, an erasure and each start in a cluster that has dropped a column. They are also compacted after the rows of a removed replica of such a table, or of a deleted one.

**Cost.** One more flush each time, and a rewrite of the node's states.

**A wrong guess.** Two stories in the simulation passed without the fix, so the test makes the files itself.

**Test.** `retention.TestAWipeTakesEarlierStatesOffTheDisk`.
