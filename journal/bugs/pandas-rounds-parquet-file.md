# pandas rounded the large integers of a Parquet file

**Found by** a model-run tester.

**How it showed.** After `pull ledger -o ledger.parquet`, one null made pandas read an `int64` column as floats, and 99 different ids became one. In a file of changes, one delete did the same.

**Cause.** pandas keeps nullable integers exact only if the footer has its label. [Parts](../s3-endpoint.md) had been given that label, and the writer of single files had not.

**Fix.** Both writers add it. Files, streams and changes all use the second. `verify` takes labels as it finds them, so older files still pass.

**Cost.** The footer of a table with a nullable `int64` grows by about 100 bytes a column, so such a file's SHA-256 differs from an earlier release's. Its rows do not.

**Test.** `parquetfile.TestAFileTellsPandasOfItsNullableIntegers`.
