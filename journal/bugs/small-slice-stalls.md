# A small slice waited behind stalled scans
Still open in part.

**Found by** a model's reading of the code.

**How it showed.** While scans that wait for a slow disk held all of a node's slots, a small slice took a second for each of its cached batches to be measured. Its piece was then not rendered until a scan ended.

**Cause.** Brief work waited a second for a slot, and then went on without one, at every batch anew. Rendering had no such way out.

**Fix.** Work on up to 1 MiB of rows that scans nothing has one slot of its own, and takes either that or an ordinary one, whichever is free first. This replaced the timer, and so no work goes on without a slot.

**Cost.** A node whose slots are full may run one more thread for exports.

**Test.** `export.TestASmallSliceDoesNotWaitBehindStalledScans`.

## What is left

A slice's rows may lie anywhere in the table. If a node has lost its sorted batches after the slice was measured, they must all be scanned again before its one piece exists. A request that has waited 24 s gets 503, while the scan goes on.
Holding the request for longer would only turn the 503 into a client's timeout.

**An attempt that failed.** Once a slice of up to 1 MiB had been measured, its home, and the node that would follow that, each rendered it as text and as columns, at the last rank.
We ran that on the made-up clock, with one storage node, two export nodes, and ten slices of a table of 20,000 rows. After a fault, each scan took 10 s.

| Before the downloads begin | Without it | With it |
|---|--:|--:|
| An export node is killed a minute after the measurement: slices that get 503 | 10 | 0 |
| It is killed at once | 10 | 10 |
| Both export nodes lose their caches, a minute apart, as in a rolling restart | 10 | 10 |
| No fault, but a cache too small for the sorted batches: rows scanned | 41,800 | 522,800 and 726,000 |

So it cures one case of three, and where the cache is small it has the table scanned over 12 times as much, for pieces that nobody has asked for. We did not keep it.
Renewing lost copies would add more such scans. Rendering larger slices early has also [made partners late](../sorting-first.md#wrong-guesses).
A whole fix needs a slice's rows or keys in storage that outlives a restart, which no cache is.
[A standing copy](../standing-copy.md) is that for granted slices, and makes lost batches again without a scan. Its logs do not outlive a restart, so the other observer then stays the home, as `whole.TestSlicesWaitForNoScanWhenAnExportNodeRestartsAfterTheirInstant` shows.
A slice still waits for a scan if both observers have restarted since its instant, if there is only one, or if no grant has its conditions.

`export.TestASmallSliceIsServedAtOnceThoughItsBatchesWereLost` is expected to fail.
