# Telling changes from history raised a false alarm

**Found by** a model-run tester, in the nodes' logs after 45 nights with live writes, changes of columns and killed nodes. Every copy was right.

**How it showed.** On the night after a column was added, export nodes logged "a rendered piece does not match its totals" for piece after piece.
That fires `TidemarkExportMismatch`, which tells the operator that a replica has wrong rows, and for a minute sends retries to the storage nodes.

**Cause.** A snapshot that is taken before its ranges are converted has totals of the earlier columns, so its exports are measured. History opened it as a plain file, and checked its rows against those totals.

**Fix.** Such an instant tells no history, and the partner compares instead.

**Test.** `export.TestHistoryIsToldOnlyToAKeyThatCouldExportIt`.

**Cost.** That night takes three round trips for a piece, as it did once the rendering had failed.
