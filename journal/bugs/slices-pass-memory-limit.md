# Large slices took an export node past its memory limit

**Found by** a model-run tester.

**How it showed.** Sixty partners pulled slices that each had nearly all of a table of 140 MB, from an export node with 512 MiB and a cache of 64 MiB. It reached 700 to 800 MiB with 16 threads, and 524 to 580 with three.

**Causes.** Six batches could be sorted at once, at up to 45 MB each. A request that had sorted one copied its bins before it had a core, so nothing bounded those copies. And each of 28 buffers could gather a piece, which takes three times its size.

**Fix.** The lanes for sorting, and the long pieces that are being gathered, shrink with the limit to two and four. Bins are copied only with a core.

| Peak with 16 threads, one run each | MiB |
|---|---|
| Before | 700 |
| Bins kept apart from pieces' spare memory | 714 |
| Also copied only with a core, and spares shared among cores | 709 |
| Also two lanes | 538 |
| Also eight gatherings | 428, but over 512 once beside a busy disk, so there are now four |

The first guess was that spare buffers were to blame, since a `sync.Pool` hides one in each core's private place. The table shows that they were not the main cause. They matter with more threads: with 32, the peak was up to 569 until the encoders were shared among cores too, and then up to 448.

**Cost.** Under 4 GiB, large slices have less parallelism. With more memory the bounds are as before.

**Test.** `e2e.TestAnExportNodeKeepsToTheLeastMemoryLimitAmongLargeSlices`.

## On many cores

All of those runs had three real cores. On 32, the test failed one of two runs of CI, at 531 MiB. A profile showed that bins of 14 MB were too long to be kept as spares, so the node allocated 1.9 GB of them in seconds. Keeping them cut that to 0.3 GB.
Twelve runs on a busy machine then peaked at 430 to 645 MiB. We traced the node's memory 40 times a second, with a heap profile at each peak, and found three more causes.

1. **Requests kept their bins while they waited.** One that had waited for a core took 14 MB for its bins, and then found that the cache had evicted their batch. It gave up the core, and kept the memory while it queued for the sort. Such bins were 240 MB of a heap of 370.
   Now a `desk` owns both the slot and the memory, and gives them up together. Bins are also copied and unpacked into memory of their full length, and not into a buffer that grows.
2. **glibc kept 100 MiB in its arenas.** Each thread has one, and kept up to 2 MiB at its end, and holes besides. They filled again within half a second of a trim, which left Go's heap under 200 MB. The thresholds now follow the limit, and are 128 KiB at 512 MiB. Released binaries have no cgo, and never had this cause.
3. **Each core kept a decoder.** Every block of columns is decoded to check it, in memory from a `sync.Pool`. That was about a third of all that the node allocated. The check now uses its encoder's memory.

| Peak with 32 threads on 24 cores, at a load average of 50 to 75 | MiB |
|---|---|
| Before | 529, 549 |
| With the first fix | 497 |
| With the first two | 400, 407 |
| With all three, in 15 runs | 387 to 400 in twelve; 425, 430, 447 |

The collector lets garbage fill the node to 384 MiB, so no run can be much lower. The node's own profiles had misled us, since it samples only once in 8 MiB.

**Cost.** In a build with cgo and a limit under 8 GiB, the store's blocks of very wide rows may each take a mapping. We saw no loss: the node sent 1.1 and 1.3 GB in the test's 15 s, against 0.7 and 0.9 before.

**Tests.** The test above is no longer marked. `export.TestSlicesThatWaitForALostBatchHoldNoMemoryForIt` shows the first cause on a simulated clock.
