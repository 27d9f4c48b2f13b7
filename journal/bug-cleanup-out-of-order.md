# Cleanup after instants that end out of order
Still open for releases of many gigabytes on one node, by our reckoning. The cause that showed on real nodes is fixed.

**Found by** a review of the promises against the measurements. Cleanup with 40 instants that end in random order had not been measured, and one earlier run had taken 83 s.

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

**Fix.** The time that work loses by yielding is [now bounded](bug-starved-suite.md). A round of cleanup that has taken 15 s stops yielding altogether. Usual rounds end long before that.

**A second cause,** found by reading. When a range is copied around bad blocks, each member keeps a view of its store, and no file that a view has can be deleted. A member that missed the word to drop its view kept it for ten minutes.
So did one that applied the command late, or again after a restart. A view now ends after 30 s, unless its reader goes on renewing it.

**Test.** `store.TestCleanupThatIsOverdueKeepsItsCore`, `replica.TestAStillThatNobodyDropsEndsInTimeForCleanup` and `replica.TestStillsLastThroughASlowCopy`. `BenchmarkCleanupOutOfOrder` measures the case.

**Cost.** While a release takes over 15 s, a live request can wait a time slice for the core that the compaction has. A copy around bad blocks starts again if a member that it needs is cut off for 30 s.

**What is left.** The rewrite still takes about 10 s for each GB that is released on a node, so about 6 GB at once would pass a minute. We measured no release above 1.7 GB.
Only files that each hold a single bucket would avoid the rewrite, and that is a new layout of the store.
`TestALargeReleaseOutOfOrderIsGoneWithinAMinute` releases as many gigabytes as it is told to. It is marked as expected to fail, but we had the disk to run it only with 1 GB, which passes.
