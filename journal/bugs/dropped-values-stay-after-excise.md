# A nearly full disk keeps some of a dropped column's values

**Found by** a model-run tester. It is open, and no fix was built.

**How it shows.** With 10 MiB free, a column is dropped and its table deleted at once. Minutes after the disk has room again, 2,000 to 4,000 of the values are in the store's files, in 5 clusters of 6. Nothing serves them.

**Cause.** Without room for a compaction, the store excises the rows. That leaves the deleted parts of the two files at the ends on the disk, and no tombstone by which a later compaction would be owed.

**What might fix it.** Not excising such rows could leave a full disk full. A saved mark for each of the two files, and a compaction that is made to rewrite them, would keep both promises.

**Test.** `store.TestSensitiveValuesLeaveTheDiskAfterAnExcision`, which is expected to fail.
