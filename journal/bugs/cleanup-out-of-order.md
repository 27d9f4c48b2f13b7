# Cleanup after instants that end out of order
Fixed, in the end by [a new layout](#files-that-hold-one-bucket). The first part of this entry is about the layout before that.

**Found by** a model-run review of the promises against the measurements. Cleanup with 40 instants that end in random order had not been measured, and one earlier run had taken 83 s.

**Why it is slower.** With more than eight instants, versions lie in the order of the newest instant that sees them. Instants that end in another order leave holes in files, which must be rewritten.

**How it showed.** One real node held 40 instants of a table of 100 MB in 24 ranges, with rows of 1,667 bytes and one write for each row between instants. Under a trickle of reads and writes, 30 of them ended at once, chosen at random.
That released 1.7 GB of 2.6. The time is until the files were within a tenth of what was still needed.

| The node's cores | Build | Seconds |
|---|---|--:|
| Four, with only the client beside it | Before | 18 |
| Two, shared with four busy loops | Before | **After 150 s, only 0.2 GB had gone.** |
| The same | With bounded yields | Over 61, by when 1.5 GB had gone |
| The same | And keeping its core when overdue | 49 and 37 |

**Cause.** We had suspected the amount that is rewritten. It was the core: a compaction offered it to other threads every 200 µs, even once it had stopped resting, and each busy thread then kept it for a whole time slice.
That also explains an earlier benchmark on a crowded machine, which freed only 13 to 19 MB a second, and in which one commit waited over 30 s for a flush.

**Fix.** The time that work loses by yielding is [now bounded](starved-suite.md). A round of cleanup that has taken 15 s stops yielding altogether. Usual rounds end long before that.

**A second cause,** found by reading. When a range is copied around bad blocks, each member keeps a view of its store, and no file that a view has can be deleted. A member that missed the word to drop its view kept it for ten minutes.
So did one that applied the command late, or again after a restart. A view now ends after 30 s, unless its reader goes on renewing it.

**Test.** `store.TestCleanupThatIsOverdueKeepsItsCore`, `replica.TestAViewThatNobodyDropsEndsInTimeForCleanup` and `replica.TestViewsLastThroughASlowCopy`. `BenchmarkCleanupOutOfOrder` measures the case.

**Cost.** While a release takes over 15 s, a live request can wait a time slice for the core that the compaction has. A copy around bad blocks starts again if a member that it needs is cut off for 30 s.

## Files that hold one bucket

The rewrite still took about 10 s for each GB that a node released, so about 6 GB at once would have passed a minute. To be unlinked unread, a file must hold only versions that end together, which means one bucket of all ranges.
But each replica deletes its own keys, and 820 buckets in 940 replicas are 770,000 range deletions. Pebble sorts all of a memtable's deletions again after each new one.

| Option | Verdict |
|---|---|
| Delete a bucket when the catalog says that its pins have ended | A replica that lags still reads the bucket when it splits, and its state would then differ from its peers'. |
| Note each release in a record, and join the notes by searching the gaps between them | It needs no knowledge of replicas, but costs a seek for each of the 770,000. |
| Count references to each bucket | Splits, snapshots, removals and recoveries would each have to keep the count right across a crash. |
| **Mark the bucket, and delete what no saved state lists in it** | Chosen. A record and the state that lists it are always in one batch, so the store itself says what is garbage. A lagging replica and a download's progress need no rule of their own. |

A sweep reads every saved state, so up to 1,024 releases at once, and 100 a second, are still deleted directly. Small clusters hardly ever sweep.

**A trap in cutting files.** Pebble asks where a file must end, given its first key, and cuts range deletions there too. The end of the key's own bucket would thus cut a wide deletion at every possible pair of timestamps.
So the store keeps a list of the buckets that have had 1 MiB, and cuts only around those. That also spares a small store from having a file for each of 12,880 buckets, with 160 instants.

`BenchmarkReleaseOfForty` ends 30 of 40 instants at random, on a store whose files are a 32nd of their size. It freed 618 MB in 2.5 s and read 36 MB, and with fewer writes for each row, 292 MB in 1.8 s while it read 120 MB.
We take most of those 120 MB to be level 0, whose compaction the release's flush sets off, but did not trace them.

**Test.** `store.TestBucketsThatEndOutOfOrderAreUnlinkedUnread`, `store.TestAPartThatIsBegunDuringASweepStays`, `store.TestASweepIsTakenUpAfterARestart` and `whole.TestInstantsThatOutliveASweepKeepTheirRows`.
`TestALargeReleaseOutOfOrderIsGoneWithinAMinute` releases as many gigabytes as it is told to.
It was run once, with `TIDEMARK_CLEANUP_GB=6`, on three cores of a busy machine, and took 11 GB of disk. The files went from 8.6 GB to 4.0 in 3.8 s, and to 2.9 in 15 s, which passes. It has not been run with 10.

**Cost.** With 40 instants, a flush writes up to 40 more files. Buckets that an earlier release wrote stay where they are, and are still rewritten.
