# An export just after many columns were added took twice the memory limit

**Found by** a model-run tester.

**How it showed.** A table of 250,000 bare keys gained 1,000 columns, and was exported at once. A node with a limit of 512 MiB reached over 900.

**Cause.** Such an instant is measured in batches that are sorted in memory. They were cut by the pieces' totals, which the write path had counted by the earlier columns, but each row is read with a cell for every added one. A single piece could so take hundreds of megabytes, in a batch or in an answer to a peer.

**Fix.** `piecesToSort` is the one source of pieces for slices, measured exports and changes. Where the added cells would make a piece half as large again, it first has a replica divide the piece by the instant's own columns. That scan is checked against the write path's totals, and everything later against its results. It uses requests that earlier releases already answer.

A first version missed changes across such an addition, which widen the earlier instant's rows too. With 250,000 deleted rows those took 1,013 MiB, and now take 407. A replica therefore also ends a run every 256 rows, and the asker joins runs by their count as well as their length. An older asker joins them as before.

**Options that lost.** Correcting only the weights leaves a piece as the least batch, which is the case that was seen. Keeping rows short until they are used saves the scan, but changes what peers send each other.

**Cost.** One more scan of such pieces, which takes at least 33 added columns. The case now peaks at 143 MiB.

**Tests.** `export.TestRowsThatHaveGainedManyColumnsAreFetchedAFewAtATime` and `export.TestRowsThatWereDeletedBeforeManyColumnsWereAddedAreFetchedAFewAtATime`.
