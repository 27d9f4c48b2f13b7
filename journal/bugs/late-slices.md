# Slices silenced whole copies
Still open in part. Whole copies now go on beside slices, and granted slices no longer wait for a scan.

**Found by** [the settlement night with a zone killed](../nights-on-machines.md#the-settlement-night-with-a-zone-killed).

**How it showed.** For 170 s the partners got hardly anything, and 3,104 of 3.2 million transactions failed or were late. That night was not profiled, and we could not repeat it. The causes below come from the code and from a small cluster.

**Causes.**

1. **Slices took every buffer.** A piece has its buffer before it is made. After an export node is lost, a slice's piece waits in it until that node's share has been sorted again. Slices go first in every line, so they took all the buffers for clients and for peers, and the slots for making parts. A whole copy then got nothing, even of what was cached.
2. **A whole copy's part of the cores was shared with all that waited.** A sixteenth goes to whatever has waited longest, and that can be hundreds of requests of large slices.
3. **Voters stood in for the observer at a repair's rate, even while they refused writes.** Only a full link lowered that rate.

**Fix.**

1. Wherever the holder of a slot waits for other work, about a fifth of the slots are kept for whole copies. The pools of buffers keep as many for small slices, which replaced their separate pool.
2. Whole copies have an eighth of the time of every line while slices outrank them.
3. The rate for standing in falls from 50 MB/s to as little as 5 while the node keeps refusing writes. Repairs keep their rate.

Three storage nodes and two export nodes, each with 512 MiB, shared two cores with two busy loops and some live reads. Sixty slices, each a tenth of a table of 100 MB, had been measured when one export node was killed. Their partners then began, and 3 s later a whole copy did. Each line is one run.

| In about a minute | The whole copy got | Its longest pause | Slices finished |
|---|--:|--:|--:|
| Before | 2 MB, and one error | 46 s | 7 |
| After | 52 MB | 4.5 s | 5 |

We did not measure the fixes apart. We have not shown that the third cause is what failed those transactions: that cluster was overloaded before its exports began, and then lost a third of its nodes.

**Cost.** Beside whole copies, slices have 81% of the cores, and not 94%. Large slices have three quarters of the buffers that they had, and at 512 MiB make one part at a time, and not two. While writes are refused, a lost node's share may take ten times as long.

**Tests.** `export.TestAWholeCopyGoesOnWhileSlicesWaitForLostBatches`, `wait.TestAssuredWorkKeepsItsPartHoweverManyOthersAreStarved` and `governor.TestRowsInPlaceOfAnObserversGiveWayWhileWritesAreRefused`.

## What is left

An export's length and checksum come before its first byte, so a slice waits for the scan of its whole table, unless [a standing copy](../standing-copy.md) and its logs serve it.
They do so for the columns that grants test, even when an export node is lost, as `whole.TestSlicesWaitForNoScanWhenAnExportNodeIsLost` shows. Other conditions, and clusters without export nodes, still wait.
Large slices and changes have no slots of their own, so they still wait behind other slices whose batches were lost.
`export.TestASliceBeginsBeforeItsWholeTableHasBeenScanned` is expected to fail. The night itself is `e2e.TestEveryPartnerMeetsItsDeadlineThoughAZoneIsLost`, which runs only with `TIDEMARK_LATENCY_TEST=1`.
