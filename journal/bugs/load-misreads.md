# `load` lost or changed rows of five kinds of file

**Found by** a model-run test of the operator's tools. Each load exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| In a file with tabs, the values `"` and `12"` swallowed the rows between them, and `"Heroes"` lost its quotes. | Databases' shells quote nothing, and `load` read every file as CSV. | With tabs or bars, it stops at a quoted field whose lines are all whole rows, and at needless quotes in a column whose other values have none. `--quoting` settles it. |
| A file that had been sorted along with its header loaded no row. | A line above the header was a title if it failed to convert for any reason, here an ambiguous date. | A line is also a row if it is full and its key converts, or if it is the second full line. Ambiguity is no failure to convert. |
| The first of two joined files was dropped if it had more columns, under other names. | The same. | The same. |
| Without a header, the first key of a joined file kept its byte-order mark. | Only the first mark was removed. | A line that starts with one stops the load, unless the file starts as an export does, whose values may have one. |
| `20-11-2044` and `10-13-2044` both loaded in one column. | Where no order was settled, each date took the one that fitted it. | The load stops at the first date whose order differs from an earlier one of its column. |

**What was weighed.** Stopping at every quote in a file with tabs would refuse what Excel writes. So quotes that a value needs, or that its whole column has, are still read as CSV's. In a file that quotes nothing, a value such as `"Smith, Ann"` therefore loses its quotes unless `--quoting none` is given.

**Test.** `load.TestQuotesThatMayBeTextStopTheLoad`, `TestRowsAboveAHeaderAreNoTitleEvenIfTheyWouldNotLoad`, `TestTheMarkOfAJoinedFileIsNoPartOfAKey` and `TestAColumnIsReadWithOneOrderOfDates`.

**Cost.** A title that is as wide as the table may need `--skip-lines`.
