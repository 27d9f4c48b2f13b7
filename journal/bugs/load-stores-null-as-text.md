# A database's nulls were stored as the text `\N`, `NULL` or `NA`

**Found by** a model-run test of the clients.

**How it showed.** `2,\N` under a quoted header, as ClickHouse writes it, stored two characters. So did the bare `NULL` of phpMyAdmin and the bare `NA` of R, although those files quote all real text. The load exited with 0.

**Cause.** An export writes the string `\N` bare and has to load back, and any file with commas and a header counted as a possible export. The other words were known only as a hint in the error for a column of numbers.

**Fix.** A bare `\N` always stops the load, until `--null` or `--verbatim` says what it is. Another word stops the load if the first MiB quotes a name or a value of its column without need, and the column has no other bare text. A column that `--skip-unknown` leaves out no longer stops a load.

**What was weighed.** Stopping at every bare `NA` would refuse Namibia, and every export with the string `NULL`.

**What failed.** At first any quoted words counted as needless quotes. SQLite quotes every value with a space, so `"Latin America"` beside `NA` was refused, while quoted addresses did not count. Now only plain ASCII without spaces counts.

The first fix kept `\N` as text if the header and its row were byte for byte an export's. MySQL can write a null with just those bytes, so [that exception is gone](../load-declarations.md).

**Test.** `load.TestAWordForNullIsNotStoredAsText`, `TestTheTextFormatsNullStopsEvenAKnownExport` and `TestAWordForNullIsTextWhereNothingSpeaksForNull`.

**Cost.** A CSV export with the string `\N` needs `--verbatim`.
