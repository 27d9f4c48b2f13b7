# A filter on a Delta table found no rows

**Found by** a model-run tester, who compared filtered reads with the export's rows.

**How it showed.** With `deltalake` 1.5.0, `to_pyarrow_table(filters=[("memo", "=", "x")])` gave no rows and no error, where 19 matched. So did a filter on `to_pyarrow_dataset()`.
Only `bool` and `bytes` columns, and an integer at the start of the key, were spared. Whole reads, polars and `deltalake`'s SQL were right.

**Cause.** `sync` writes bounds for [at most one column](../sync-delta.md). Delta allows that, but `deltalake` expects them for the first 32, and tells pyarrow that each of the others is `>= null`, which no row is.
The tests had filtered only by the key.

**Fix.** Each commit sets Delta's two properties that say which columns have bounds. A key whose name is not a plain word gets none, since readers parse that list in their own ways.
The seal covers both properties, so `verify` notices if someone changes them, and `sync` puts them back.

| Option that lost | Why |
|---|---|
| Bounds for every column | A column that is all null in a file would still have none, and readers cut strings and round times in their own ways. |
| No bounds at all | Readers could skip no file by its keys. |

**Test.** `week.TestAFilterOnAnyColumnOfADeltaTableFindsItsRows`.

**What is left.** Spark's Delta reader has not been tried.
