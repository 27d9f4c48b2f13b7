# Rows above a second header were dropped as a title

**Found by** a model-run test of loading.

**How it showed.** January's file was joined to February's, which had one more column. 10 of 50 rows loaded, with exit 0.

**Cause.** The header is the line that names most columns, so February's won. A guard looked for rows above it, but read them with February's header, under which January's were too short.

**Fix.** The guard also stops at a line that would be a row but for its last columns, and at any line that has as many fields as a header above it. A header is here a line that names a key column, and mostly columns.

**What was weighed.** Skipping nothing would be simplest, but banks put lines such as `Account,4711` above their headers, and the manual promises that those files load.

The first version stopped at one such short line. A test of the fix showed that `Customers as of January 5, 2027` is a short row of any table of text, so with a key of text it takes two.

**Test.** `load.TestRowsAboveAHeaderAreNoTitle`, and the form `preamble` of `TestEveryFormGivesTheCleanTable`.

**Cost.** Two lines of a title that could be rows of a table of text now need `--skip-lines`.
