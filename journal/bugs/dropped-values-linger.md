# A restart left a dropped column's values in the store

**Found by** a model's reading of the code.

**How it showed.** If a node restarted between erasing a dropped column and compacting the range, the old values stayed in its files until a compaction happened to come.

**Cause.** The wish for that compaction was only in memory.

**Fix.** From cluster version 5, the batch that erases the last values also writes a mark, which is deleted after the compaction. A start takes up the marks that it finds.
Compacting every range that has ever had a drop at each start needs no record, but would rewrite whole tables again and again.

**Cost.** One small record for each range and drop, for a few seconds.

**Test.** `store.TestShreddedValuesLeaveTheDiskAfterARestart`.

## The Raft log

The log also kept the values until it was cut, which on an idle cluster was never. A file that is cut off is then reused, so they could outlast that too.

A node now *wipes* its log two minutes after it has erased a range's values. It moves on to a new file, waits until its live followers have what came before, copies the few entries that it still needs, and removes the old files without reusing any.
It does so too when it first sees a drop in the catalog. That covers a restart, a replica that caught up by a snapshot, and a range that has moved away, with no record on the disk.

| Option | Against |
|---|---|
| Overwrite the entries in place | A record has many ranges' entries under one checksum, and a power cut could tear it. |
| Wipe every few minutes, whatever happens | A cluster that drops nothing would pay, and lose entries that help to mend a replica. |
| A mark in the store, as for the compaction | It misses the nodes that never erase anything. |

**Cost.** One flush of the store and a new log file for each wipe, and so once after each start if a table has ever dropped a column. What is spilled for an absent member stays until that returns or is replaced. Its own disk has the values for as long.

**Tests.** The stories in `rigs/whole/erasure_test.go`, and `raftlog.TestAWipeLeavesNoEntryInAFileThatIsReused`. `raftlog.TestLogMatchesModelThroughCrashes` now wipes too.
