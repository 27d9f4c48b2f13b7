# Small gaps in load, verify and recover

**Found by** a model-run tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `load --create` gave a spreadsheet's `1.23457E+11` among ids as `123457000000`. | Any exponent made a float64. | Such a value among whole numbers makes the column text. A column with nothing but exponents cannot be told from measurements, and stays float64. | `load.TestCreateKeepsIDsThatASpreadsheetHasRoundedAsText` |
| `load` took the offset `+01:60`. | Go's parser admits it. | It is refused. | `load.TestOffsetsAtTheirLimits` |
| `load` refused the end of 9999 as PostgreSQL prints it in Berlin. | The local year has five digits. | That day is read if its offset leads back into 9999. | The same |
| `verify` passed a folder with a stray Parquet file at its top. | It looked only in subfolders. | It looks there too. | `e2e.TestVerifyRefusesAParquetFileBesideTheTables` |
| `ranges recover` said only that no range was lost while one waited for `vouch`. | It looked at no outage. | It also prints what the table waits for. | `cli.TestRecoverSaysWhatItsOwnTableWaitsFor` |
