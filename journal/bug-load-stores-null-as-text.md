# A database's nulls were stored as the text `\N`, `NULL` or `NA`

**Found by** a model-run test of the clients.

**How it showed.** `2,\N` under a quoted header, as ClickHouse writes it, stored two characters. So did the bare `NULL` of phpMyAdmin and the bare `NA` of R, although those files quote all real text. The load exited with 0.

**Cause.** An export writes the string `\N` bare and has to load back, and any file with commas and a header counted as a possible export. The other words were known only as a hint in the error for a column of numbers.

**Fix.** `\N` is text only if the header and its row are byte for byte an export's. Another word stops the load if the first MiB quotes a name or a value of its column without need, and the column has no other bare text. A column that `--skip-unknown` leaves out no longer stops a load.

**What was weighed.** Stopping at every bare `NA` would refuse Namibia, and every export with the string `NULL`. Stopping at `\N` in an export's own lines would keep a table from loading back through a pipe, so such a line is still text.

**Test.** `load.TestAWordForNullIsNotStoredAsText` and `TestAWordForNullIsTextWhereNothingSpeaksForNull`.

**Cost.** An export with the string `\N` needs `--verbatim` to load into a table with other columns.
