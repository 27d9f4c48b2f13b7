# `load` refused ordinary files

**Found by** a model-run test of the fixes to loading. Release 0.2 loaded all of these files.

**Cause.** The stops at [totals](total-becomes-row.md), [second headers](joined-files-swapped-columns.md) and [titles](load-misreads.md) had been weighed against random values. Real values are multiples of a price, ranks, and words from a short list.

| What was refused | Fix |
|---|---|
| `Bob Ray,Manager,Cy Fox` under `name,title,manager` | Most of the fields must name columns. The rules on one name, on similar names and on two words in columns of numbers are deleted. |
| 26 of 400 files with orders of one product, as in 19.99, 19.99, 19.99, 59.97 | A sum without a label needs ten terms of one sign, and must be 100,000 times their greatest common divisor. The looser sums of `--create` are deleted. |
| `Cy Summers,3` after the ranks 1 and 2 | A label is a whole word in the key, and "all" or "sum" must stand alone. |
| An export with a total as a row, in a pipe or with a writer's key | An input that is written as an export is loaded into a table that exists, with a note, until [declarations](../load-declarations.md) replaced that. |
| A known export with `--create` | It is read again as with `--verbatim`. |
| Two title lines with a comma each, or with labels such as `Account:` | Sentences, comments and such labels are not judged by their shape. |
| `31.01.2027` in a column that was empty in the first MiB | It has one reading, and loads. Only a later date with the other order stops the load. |
| A quoted `"NULL"` beside `--null NULL` in a file with bars | Those quotes are needed, so they are not in doubt. |

**What was weighed.** Dividing by the common divisor alone does not do: with prices of 9.99, 19.99 and 29.99 it is one cent, and three orders of one still cost as much as one order of three.
`"New York"` beside `Paris` in a file with tabs still needs `--quoting`, since a title such as `"The Wall"` has the same form. Two lines such as `Account,4711` above a header may still need `--skip-lines`, since they would otherwise be lost if they are rows.

**Test.** `load.TestOrdinaryFilesLoad` makes files of eight kinds from a seed. `TestATitleWithACommaIsNoRowOfATableOfText` and `TestAColumnIsReadWithOneOrderOfDates` have the other cases.

**Cost.** More totals without a label, and more renamed headers, become rows. Their journals say which.
