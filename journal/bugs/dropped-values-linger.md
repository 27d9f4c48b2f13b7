# A restart left a dropped column's values in the store

**Found by** a model's reading of the code.

**How it showed.** If a node restarted between erasing a dropped column and compacting the range, the old values stayed in its files until a compaction happened to come.

**Cause.** The wish for that compaction was only in memory.

**Fix.** From cluster version 5, the batch that erases the last values also writes a mark, which is deleted after the compaction. A start takes up the marks that it finds.
Compacting every range that has ever had a drop at each start needs no record, but would rewrite whole tables again and again.

**Cost.** One small record for each range and drop, for a few seconds.

**What is left.** The Raft log keeps recent writes until it is cut and its files are used again, which on an idle cluster may be never. No request can read them. Erasing them would need a way to cut and overwrite the log on demand, which was not tried.

**Test.** `store.TestShreddedValuesLeaveTheDiskAfterARestart`.
