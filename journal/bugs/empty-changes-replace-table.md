# Empty changes passed for the copy of an empty table

**Found by** a model-run tester.

**How it showed.** `load --replace` of an `.ndjson.zst` of changes without rows emptied the table.

**Cause.** Its head named the table, as a copy's does, and no row had the column `_op`.

**Fix.** The head of changes without text names no table. Such files of release 0.4 have the very bytes of an empty copy, and still pass.

**Test.** `e2e.TestEmptyChangesReplaceNoTable`.

**Cost.** None.
