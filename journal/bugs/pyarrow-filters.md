# pyarrow cannot filter on a `uuid` or `json` column

This bug is open. **Found by** a model-run tester.

**How it shows.** `read_table(..., filters=[("id", "=", value)])` raises `ArrowNotImplementedError`. It gives no wrong rows, and works with `arrow_extensions_enabled=False`.

**Cause.** pyarrow 24 reads Parquet's `UUID` and `JSON` as extension types, and cannot compare those, even in a table that it has built in memory.

**What was tried.** A file of three rows was written by pyarrow itself in seven ways, and given six filters: equality to a UUID, to its bytes and to a document, `in`, and a cast of each column before the comparison.

| The file | Filters that work |
|---|---|
| Has the types that Tidemark writes | None |
| Also has an `ARROW:schema` label, with the plain types, other plain types, the extension types, or extensions that pyarrow does not know | None. Parquet's types prevail. |
| Has no statistics | The two casts. But no reader could then skip row groups by a UUID key, and the plain filters still fail. |
| Has plain bytes and strings, without Parquet's types | All but the one with a `uuid.UUID`. But DuckDB then reads `BLOB` and `VARCHAR`, and pyarrow gives bytes for UUIDs. |

Only the last makes a plain filter work. It breaks every reader that relies on [the documented types](../../docs/partners.md#column-types), and changes the bytes of parts, whose hashes a running export has already given out. So the fix has to come from pyarrow.
The files of [`sync`](../sync.md) had no earlier readers, so they have strings, and `week.TestDuckDBPolarsAndPyarrowReadAFolder` filters on those.

**Test.** `e2e.TestPyarrowFiltersOnUUIDsAndDocuments` checks the manual's way, and expects the plain one to fail.
