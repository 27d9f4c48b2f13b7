# A line of totals became a row

**Found by** a model-run test of loading. It was a known limit.

**How it showed.** With a key of text, `--create` stored lines labelled `TOTAL EUR`, `Sum of amount`, `All` and three others.

**Cause.** A total was known only by its label, and no list of labels is whole.

**Fix.** `--create` also stops at a first or last row that has the sum of a column's other values, to within a rounded last place. It never skips the line.

**What was weighed.** The sum alone would stop at the rows 1, 2 and 3. So it takes three other values that are not zero, or else a word such as "total" on the line.

A test of that fix showed that sums miss totals whose amounts have a currency sign or brackets, are rounded, come to zero, or are followed by an average. So a key that starts with the word "total" stops the load too, although it may be a shop's name.

**The second fix.** Subtotals, and loads into an existing table, were still unchecked. Now every row is compared with the sums of the rows above it. That finds a last total and the first subtotal in one pass, also in a pipe.
An export may hold a total as a real row, and [is known by other evidence](bug-export-row-like-header.md).

Every row is then a candidate, so chance matters. Of columns with random values from 1 to 10, over 1% have a fourth value that is the sum of the first three, and a nightly load must not stop that often. So without a word such as "total", a sum needs four significant digits.
With `--create`, which a person runs, two are enough if every number on the line is a sum. A ledger's running sum keeps returning to zero, after which any amount that comes twice would look like a sum. So in the middle of a file only columns of one sign count.

**What is left, and why.** `ann,10`, `bob,25`, `Oslo,35` is byte for byte both three accounts and two with their subtotal. A rule that stops at the second stops at the first, and at every list that starts 1, 2, 3. A line of averages has no sum at all. No rule on the file can be whole.

**Test.** `load.TestNoLineOfTotalsBecomesARow`, `TestRowsThatAddUpByChanceLoad`, `TestAnExportWithATotalLoadsBack` and cases of `TestCreateStopsAndNamesTheCause`. `TestASmallSubtotalWithoutALabelIsNoRow` shows what is left.

**Cost.** A real row that is such a sum needs `--verbatim`. With a key of text, each number in a CSV is parsed once more.
