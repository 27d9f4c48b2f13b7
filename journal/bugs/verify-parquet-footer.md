# `verify` passed a Parquet file with a damaged footer

**Found by** a model-run test of the clients.

**How it showed.** One bit of a row group's greatest id was flipped. `verify --export` said OK, and DuckDB counted 0 rows of 4,000, because it skips a row group by that figure.

**Cause.** `verify` turns the file back into NDJSON and checks that. Its reader uses none of the statistics that other readers trust. The test that flipped every bit used the same library, and so agreed.

**Fix.** Each row group is followed by a checksummed copy of its entry in the footer, which was there for resuming. `verify` builds the footer again from those copies and the columns, and compares the bytes. With `--export` it also compares the instant in the footer's label.

**What was weighed.** Checking the least and greatest values against the rows would work for any writer, but would cover only the fields that we thought of. Comparing the export's id too would refuse a right copy of a shared snapshot that is checked against a later export of it.

**Test.** `parquetfile.TestEveryWrongBitOfAFooterIsNoticed`. Only the names of the table and of the writer, and the label with the export's id, can still change unnoticed.

**Cost.** A Parquet file from release 0.1's `pull` has no such copies, so `verify` refuses it.
