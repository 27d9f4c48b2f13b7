# Dropping a bad block brought deleted rows back

**Found by** a model of the store's rows, which checks every reader after bad blocks have been covered and dropped. It failed at its first seed.

**How it showed.** A node that mends itself writes its bad file anew. After the next start, each row that this file had deleted was back at its earlier version, however far from the bad block. It went again at the next compaction of that file, but a write in between built on it.

**The cause.** The new file was written with Pebble's options for the lowest level, to get that level's block size. Those also mark every deletion of one key as obsolete, since nothing can lie beneath it, and readers pass over what is obsolete. The file kept its place on a higher level.
The earlier test had deletions too, and passed. We suppose that its store compacted its files as it opened, and a compaction ignores the mark.

**The fix** clears that option.

**The files that 0.5 had rewritten** kept their marks until they were compacted. So until its folder has cluster version 7, a store looks at each table before Pebble opens it, and copies again any that has deletions and no filter. Only a rewritten file lacks one.
A compaction would have done as well, but it needs room for the levels beneath and fails at their bad blocks. The cost is one look at each table's properties at those starts. A write that had already built on a revived row stays as it is.

**The tests** are `store.TestEveryRowIsRightOnceItsBadBlocksAreDropped` and `store.TestRowsThatAFileOfAnEarlierReleaseHasDeletedStayDeleted`, in which 499 of 500 deleted rows come back at a start that does not look.

**A rescue skipped the repair,** as a model-run tester found by reading, since it opens a store without a version. Such a store is now searched too, and `store.TestThoseRowsStayDeletedInAStoreOfNoKnownVersion` has that.
