# Excel's `sep=;` line was refused as a row

**Found by** a model-run test of the clients.

**How it showed.** A table of two text columns refused a file that began with `sep=;`, and asked for `--skip-lines`.

**Cause.** Divided at the semicolon, that line is a valid row of such a table, and a row above the header stops a load.

**Fix.** A line above the header that names the file's own delimiter in that way is no row.

**Test.** `load.TestExcelsLineForTheDelimiterIsNoRow`.

**Cost.** None.
