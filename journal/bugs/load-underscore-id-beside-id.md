# A file with `_id` beside `id` could not be loaded

**Found by** a model-run test of the clients.

**How it showed.** A dump of a document store was refused for having the column `id` twice, even with `--skip-unknown`.

**Cause.** Names match whatever their `_`, and each was looked up alone.

**Fix.** If the header, or an object in the first MiB, has the exact name too, the other is a column that the table lacks, for the whole file.

**What failed.** The first fix decided for each object. A test of it loaded a sparse dump with `_type` beside an optional `type`, and objects without `type` got the other's value.

**Test.** `load.TestAnExactNameWinsOverOneThatResemblesIt`.

**Cost.** None.
