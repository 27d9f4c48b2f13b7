# A line of totals became a row

**Found by** a model-run test of loading. It was a known limit.

**How it showed.** With a key of text, `--create` stored lines labelled `TOTAL EUR`, `Sum of amount`, `All` and three others.

**Cause.** A total was known only by its label, and no list of labels is whole.

**Fix.** `--create` also stops at a first or last row that has the sum of a column's other values, to within a rounded last place. It never skips the line.

**What was weighed.** The sum alone would stop at the rows 1, 2 and 3. So it takes three other values that are not zero, or else a word such as "total" on the line.

A test of that fix showed that sums miss totals whose amounts have a currency sign or brackets, are rounded, come to zero, or are followed by an average. So a key that starts with the word "total" stops the load too, although it may be a shop's name.

**What is left.** Subtotals in the middle of a file are still known only by their labels. A load into an existing table does not look for totals, since an export may hold anything.

**Test.** New cases of `load.TestCreateStopsAndNamesTheCause` and `TestCreateProposesTypesThatLoseNothing`.

**Cost.** A real last row that happens to be such a sum needs `--verbatim`.
