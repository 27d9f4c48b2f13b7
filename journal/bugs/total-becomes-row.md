# A line of totals became a row

**Found by** a model-run test of loading. It was a known limit.

**How it showed.** With a key of text, `--create` stored lines labelled `TOTAL EUR`, `Sum of amount`, `All` and three others.

**Cause.** A total was known only by its label, and no list of labels is whole.

**Fix.** Every row is compared with the sums of the rows above it, and the first row with the sums of all others, to within a rounded last place. That finds a total and the first subtotal in one pass, also in a pipe and in a table that exists.
The load stops if the key is a total's label, or if the sum has ten terms of one sign and is 100,000 times their greatest common divisor. It never skips the line.

Sums miss totals whose amounts have a currency sign or brackets, are rounded, or come to zero. So a key that starts with the word "total" stops the load too, although it may be a shop's name.

**What failed.** Three terms and four significant digits were once enough without a label, and a label could be part of any word on the line. That [refused ordinary files](load-refuses-ordinary-rows.md), since real amounts are not random.

**What is left, and why.** `ann,10`, `bob,25`, `Oslo,35` is byte for byte both three accounts and two with their subtotal. A rule that stops at the second stops at the first, and at every list that starts 1, 2, 3. A line of averages has no sum at all.
So a total with no known label becomes a row if it has few terms or digits, or terms of both signs.

Text that was written as an export is was once exempt, so a sorted report kept its total. [Declarations](../load-declarations.md) replaced that exception, and that entry proves that no rule can tell the rest.

**Test.** `load.TestNoLineOfTotalsBecomesARow`, `TestRowsThatAddUpByChanceLoad` and cases of `TestCreateStopsAndNamesTheCause`.

**Cost.** A real row that is such a sum needs `--verbatim`. With a key of text, each number in a CSV is parsed once more.
