# Estimates of disk use raced with compactions

**Found by** the race detector, in `store.TestBucketsThatEndOutOfOrderAreUnlinkedUnread`. No wrong figure was ever seen.

**Cause.** Pebble 2.1.7, the newest release, [caches sums in its tree of files](../disk-budget.md#a-race-in-pebbles-estimates). `EstimateDiskUsage` is the only caller that does so without the database's lock.

**Fix.** The store no longer calls that. It adds up what `SSTables` says of each file, and remembers each answer until the files change.

**Cost.** A new estimate looks at every file. It takes 35 µs with 100 files and 256 µs with 2,500, where it took 17 µs with either (`BenchmarkEstimate`). Cleanup makes a few for each deletion, so we expect a thousand deletions to cost a large node a second or two more.

**Tests.** `store.TestAnEstimateDoesNotRaceWithCompactions` checks that an estimate adds no sum to the tree, so it needs neither the race detector nor luck. `store.TestAnEstimateAgreesWithPebbles` compares the figures.
Under the race detector, the test that showed it gave four reports in 20 runs before, and none in 60 after.
