# A file with `_id` beside `id` could not be loaded

**Found by** a model-run test of the clients.

**How it showed.** A dump of a document store was refused for having the column `id` twice, even with `--skip-unknown`.

**Cause.** Names match whatever their `_`, and each was looked up alone.

**Fix.** A header's or an object's names are looked up together, and an exact one wins. The other is then a column that the table lacks.

**Test.** `load.TestAnExactNameWinsOverOneThatResemblesIt`.

**Cost.** None.
