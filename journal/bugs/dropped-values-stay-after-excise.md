# A nearly full disk kept some of a dropped column's values

**Found by** a model-run tester.

**How it showed.** With 10 MiB free, a column is dropped and its table deleted at once. Minutes after the disk had room again, 2,000 to 4,000 of the values were in the store's files, in 5 clusters of 6. Nothing served them.

**Cause.** Without room for a compaction, the store excises the rows. That left the deleted parts of the files at the two ends on the disk, and no tombstone by which a later compaction would be owed.
An excision also skipped the compaction of the saved states, which follows that of a removed replica's rows.

**Fix.** The store rewrites every file that an excision has cut, once the disk has room for one compaction, and compacts the saved states after any excision of rows.
Pebble's manifest says which files are cut, so this needs no mark, goes on after a restart, and covers those that earlier releases have left. Pebble would only move such a file, so the store first writes its first key again, unchanged.

| Option | Against |
|---|---|
| Do not excise rows that may be sensitive | A full disk could stay full. |
| Force the rewrite with one of Pebble's range keys | The code that mends bad blocks does not copy those. |

**Cost.** A rewrite of up to two files in each level after an excision, whatever they held.

**Tests.** `store.TestExcisedValuesLeaveTheDiskAfterARestart` and `store.TestExcisedValuesLeaveAnIdleDiskOnceItHasRoom`, which search the files. They replace a marked test that only asked whether a compaction was owed. The tester's script found no value in its three clusters.
