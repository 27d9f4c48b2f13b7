# One column was read with both decimal marks

**Found by** a model-run test of loading.

**How it showed.** In a file with tabs, `2.500` was stored as 2.50, and `1.234,56` further down the same column as 1234.56. With that row at the top, the first was 2500.00.

**Cause.** The mark is learned from the first MiB. If that shows none, values with two readings get the point, while a value with one reading got whichever mark it needed.

**Fix.** Wherever a column's doubtful values would be given one mark, a value that proves the other stops the load. That covers the mark that is taken from other columns too.

**What was weighed.** Stopping only if a doubtful value has really occurred needs state across chunks, which are converted in parallel, and a row would no longer mean the same in any chunk.

**Test.** `load.TestAColumnIsReadWithOneDecimalMark`.

**Cost.** A file with commas or tabs whose first decimal comma comes after a MiB needs `--decimal-mark`. From a pipe, the rows before that line have been stored with the point.
