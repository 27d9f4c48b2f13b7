# A disk that rows had filled stayed full after the table was deleted

**Found by** a model-run test of the operator's tools.

**How it showed.** One client wrote to three nodes on disks of 400 MB until it was refused. `tables delete` exited with 0, free space stayed at 0 bytes, and every write to every table
was refused for good. After a restart the nodes did not open. It showed in 6 of 6 runs, and on disks of 3 GB too.

**Cause.** Deleting takes room before it gives any: entries are logged, the deletion is flushed, and a compaction drops the rows. Every write of the store waited for room when it met a full disk, compactions included.
So a compaction took the last byte and kept it, and the flush waited behind it. At the next start, Pebble would have deleted that output, but only after writing a new manifest.

Reading on from there found four more ways to the same end.

- Pebble stops all commits when level 0 is 48 deep. Each removed replica is a flush, so without compactions the deletion itself would get there.
- Pebble runs its own compactions before one that is asked for, and drops a file unread only from a level below the deletion. Beside another large table, the compaction that frees the rows may never fit.
- Writes were refused at a sixteenth of the reserve. That is 1.6 memtables on a small disk, and four may be waiting.
- Writes are refused only when a majority of a range is full. So the node with the smallest disk went on logging entries to its last byte.

**Fix.**

| Part | What it does |
|---|---|
| A compaction gives up | It fails on a full disk, and Pebble deletes its output. For 30 s, one whose input is larger than the free space is not tried, unless it frees deleted records. |
| The stop at level 0 is the store's own | It is lifted while compactions have no room. |
| Large deletions are excised | With under eight units free, an interval of two units or more is cut out of the files at every level, which writes only the manifest. A unit is a 128th of the disk, up to 64 MiB. It is flushed first, and checked to be empty while commits are held off. |
| Writes stop sooner | A node without history counts its memtables, and two seconds of its writing, as used. |
| A full follower sits out | It hands over its leaderships, and takes no entries or snapshots while the others are a majority with room. When a majority is full, it takes entries that are not yet committed, since those close the table, but it does not catch up. If the range has no live majority without it, it takes everything. |
| The log is the ballast | When a flush or an append waits for room, the log drops all that the store has durably, which is up to a sixteenth of the disk. That room still counts as used, so writes do not resume into it. |
| Unfinished tables go first | With under 64 MiB free, a node opens its store read-only, and deletes the tables that the manifest does not have. That is what opens nodes that an earlier release left stuck. |

**What was weighed.** A ballast file is the usual answer. It would take 256 MiB on every node, and once it is let go, whatever writes next takes it, which on a follower is the log. A floor below which
compactions may not write would also stop the small ones that free history. A full node that holds history must keep following, because the entry that releases the history comes behind the others.

**Test.** `store.TestDeletingATableFreesADiskThatHasNoRoomToCompact`, `TestACompactionThatDoesNotFitLeavesItsRoomToAFlush`, `TestAStoreWhoseUnfinishedFilesFillItsDiskOpens` and `TestAnExcisionLeavesWhatACrashWouldBringBack`;
`replica.TestALogWaitsForRoomAndGivesUpWhatTheStoreHas` and `TestAFullNodeTakesOnlyTheEntriesThatItsRangeNeeds`; `control.TestWritesStopWhileWhatIsOwedStillFits`.
On real nodes with disks of 400 MB, writes resumed within 4 s of the delete in one run of each of these: the first case, with a restart, with no pause between writes, with eight writers and a restart, and with one disk of half the size.
Three nodes that 4dc95b4 had left at 0 bytes opened, and had their room back within 10 s. No disk above 400 MB was filled.

**Cost.** Writes are refused a little sooner. A range whose full replica sits out has only two current copies, and `status` counts it as under-replicated. A follower that needed the log that was given up gets a snapshot.
An excision holds up commits for one sync, and leaves the deleted parts of the files at its ends until they are next compacted.

**What remains.** If another program takes every byte, and the log has nothing to give, the node still waits for room. If a sync of the manifest has failed, the disk is full, and the power fails during the next start,
the tables that were deleted early may be missed. The node then finds its store damaged, and is rebuilt.

## Two errors that were judged wrongly

A model-run review of the code found both.

**A quota ended the node.** The store took `EDQUOT` for a full disk, but the log knew only `ENOSPC`. Both ask `host.DiskIsFull`, and the log's test above runs with each. A user's quota does not show in the free space,
so the disk guard's early levels cannot see it. The node reports no room for as long as a flush waits. No real quota was tried.

**Any background error of Pebble's ended the node.** That callback also reports a failed `statfs`, and a failed read of a table's statistics, which Pebble survives. The store fails on the error of a flush or a compaction itself,
and on damage, and logs the rest. The test is `store.TestAStoreOutlivesAnErrorThatPebbleSurvives`. A flush that wrote nothing has an error too, which Pebble does not export, so it is known by its text.
