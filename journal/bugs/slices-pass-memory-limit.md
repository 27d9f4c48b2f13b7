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

## What is left

All of those runs had three real cores. On 32, the test failed one of two runs of CI, at 531 MiB. A profile showed that bins of 14 MB were too long to be kept as spares, so the node allocated 1.9 GB of them in seconds. Keeping them cut that to 0.3 GB.
Twelve runs on a busy machine then peaked at 430 to 645 MiB, and two were over the limit. The profile still has more bins than three cores can be using, and we have not found why. So the bug is open, and its test is marked.
