# A line of totals became a row

**Found by** a model-run test of loading. It was a known limit.

**How it showed.** With a key of text, `--create` stored lines labelled `TOTAL EUR`, `Sum of amount`, `All` and three others.

**Cause.** A total was known only by its label, and no list of labels is whole.

**Fix.** Every row is compared with the sums of the rows above it, and the first row with the sums of all others, to within a rounded last place. That finds a total and the first subtotal in one pass, also in a pipe and in a table that exists.
The load stops if the key is a total's label, or if the sum has ten terms of one sign and is 100,000 times their greatest common divisor. It never skips the line.

Sums miss totals whose amounts have a currency sign or brackets, are rounded, or come to zero. So with `--create`, a key that starts with the word "total" stops the load too, although it may be a shop's name.

**What failed.** Three terms and four significant digits were once enough without a label, and a label could be part of any word on the line. That [refused ordinary files](bug-load-refuses-ordinary-rows.md), since real amounts are not random.

**What is left, and why.** `ann,10`, `bob,25`, `Oslo,35` is byte for byte both three accounts and two with their subtotal. A rule that stops at the second stops at the first, and at every list that starts 1, 2, 3. A line of averages has no sum at all.
So a total with no known label becomes a row if it has few terms or digits, or terms of both signs.

An export may hold a total as a real row, and has to load back from any pipe. So without `--create`, such a line is loaded with a note if the input has the export's header, its keys ascend, and the text around the line is written as an export writes it. A sorted report can have those very bytes.
At first only the line itself was looked at, and a model-run test of that fix stored the total of a report whose other rows had dates such as `31/01/2027`. Checking every row would slow each restore, so the line's chunk and the first are checked.

**Test.** `load.TestNoLineOfTotalsBecomesARow`, `TestRowsThatAddUpByChanceLoad`, `TestAnExportWithATotalLoadsBack`, `TestATotalIsNoRowOfASortedFileThatNoExportWrote` and cases of `TestCreateStopsAndNamesTheCause`. `TestASmallSubtotalWithoutALabelIsNoRow` and `TestATotalInASortedFileIsNoRow` show what is left.

**Cost.** A real row that is such a sum needs `--verbatim`. With a key of text, each number in a CSV is parsed once more.
