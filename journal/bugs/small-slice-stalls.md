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
We tried no fix. Rendering a slice as soon as it is measured would narrow the window, but the piece can be lost too, and that [made partners late](../sorting-first.md#wrong-guesses). Holding the request for longer would only turn the 503 into a client's timeout.
`export.TestASmallSliceIsServedAtOnceThoughItsBatchesWereLost` is expected to fail.
