# Declarations in place of guesses in `load`

## The problem

Three rounds of fixes had given `load` a check for each kind of line that is not data. Each check ran only where its bug had been seen, and several made an exception for text that looked like an export. Model-run tests found what lay between them:

| Input | What became of it | Why |
|---|---|---|
| `(3 rows)` at the end of a shell's output | A row | The check ran only with `--create`. |
| `"Heavy` and, three rows later, `12"`, with `;`, `~` or Ctrl-A between fields | One row in place of four | The check knew only tabs and bars. |
| MySQL's `2,\N`, or a sorted report with `Total,35.00` | Text, and a row | They had an export's bytes. |
| A tarred CSV without a header | The archive's header in a key | A signature was looked for only once no header had been found. |
| `4 010` with a no-break space | Text, without the note | Every byte above 127 counted as a letter. |

## The rule

The first record after `--skip-lines` is the header, and every later record before the footer is a row. The user can say all that the bytes cannot: `--skip-lines`, `--skip-footer`, one file for each header, and `--expect-rows` as a check on all three.
The older checks stay, since each stops files that would load wrongly. They never drop a line, they do not depend on `--create`, and no likeness to an export turns them off.

## Why no rule can tell

A loader sees the files' bytes, the table's definition and rows, and the options. Call a loader *right* for a user if it ends with the table that the user means, and *safe* if it is right or stops.
Suppose that two users give it the same bytes, table and options, and mean different tables. It does the same for both, so it is safe for both only if it stops. It remains to show that this holds for so many ordinary files that such a loader is of no use.

**Totals.** Take any file F with a key of text, and at least two rows. Its author means every line as a row. A second author has only the rows before the last, and a tool that appends a summary line, whose label is the last row's key and whose cells are the last row's cells.
Nothing restricts a label, which may be a region or a person, as in `Oslo,35` after `ann,10` and `bob,25`. If summaries may be averages, balances, or sums of rows that are not shown, nothing restricts the cells either, so a safe loader stops at *every* such F.
If only exact sums count, it must still stop at every file in which some row is the sum of the rows just above it. That includes each ranking that starts 1, 2, 3, and [26 of 400 generated files of orders](bugs/load-refuses-ordinary-rows.md) even under a narrower test.

**Joined files.** Take any file F for a table whose columns are all text, with at least two rows. A second author joined two files, and the second file's header is F's last row but one. Nothing restricts the names that another system gives its columns, or their order.
So `login,surname,forename` under `user,first,last` is a header to one author and a person to the other, as `bob,Jones,Bob` may be to a third. A safe loader stops at every such F. A column of another type refuses such a line by itself, unless the name is a value of that type. With `--create` no column has a type yet, so the argument holds for any file.

**Titles.** With `--create --key id`, only the key's name is known. Take any file F with the header `id,X`, in which a later row's key is `id`, such as `id,language`, `de,German`, `id,Indonesian`, `it,Italian`.
A second author has a title of two lines above the header, such as `id,ACME`, `Period,January`, `id,city`, `A1,Bonn`. The two files differ only in what their words mean, and either author could have written the other's bytes.
A safe loader therefore stops at every file in which the key's name is also a key. That set is small, so `load` does stop there, and a list of language codes under `id` needs `--skip-lines 0`.
But a title may name the key in another column than the header does, or in another case. To be safe from those too, a loader must stop at every file that has the key's name as any value, such as Idaho's or Indonesia's `ID`, or the role `user`. Those load.

In each case an option separates the two users, and `load.TestBothReadingsOfALineCanBeDeclared` loads the same bytes both ways.
The proofs had an independent, model-run check. It found that the title's case did not need to be a limit as a whole, and added that stop, and the sentence on `--create` for joined files.

## Options

| Option | Verdict |
|---|---|
| Delete the checks, and keep only the rule | 500 lines fewer, but files that are rightly stopped would load wrongly. |
| Require `--expect-rows`, or a confirmation of the header | Safe, but it breaks every script, and most users would copy the count from the error. |
| Quote `\N` in exports | It would change the stored totals of every CSV export. |
| Drop the exception for a known export too | A length and a checksum, or the head that `pull` writes, prove that every line is a row, so that is no guess. It stays, but not for `\N`, so that one rule holds for pipes and files. [That has since changed](bugs/export-needs-verbatim.md). |
| Doubt needless quotes with commas too | It refuses SQLite's CSV, which quotes every value with a space, and RFC 4180 allows that. With commas only swallowed rows stop the load. |
| Stop at every quoted field whose lines are as wide as rows | With commas, that refuses `1,"5 Main St⏎Springfield, IL"`. So there each line's key must also fit the table. |
| Count blank lines at the end as part of the footer | An editor does not show them, so `--skip-footer 1` would leave the total in. They do not count, and a note shows the footer's first line in case the user did count them. |
| Read zstd windows of 2 GiB | The loader's memory would follow its input. It names the command that decompresses the file. |

With `--expect-rows` or several inputs, a pipe is first copied to a temporary file, so that nothing is written before all is checked. A footer needs no copy, since its lines are held back.

## Cost

Without `--create`, a key such as `Total Recall`, or one word among keys of digits, now needs `--verbatim`. So does a CSV export with such a row that comes through a pipe.

## The safeguards that were kept

A load stops at these CSV lines, although the table could take them.

| It may be | If |
|---|---|
| The header of a joined file | It names a key column and mostly other columns, in any order or spelling. |
| Such a header with another name for the key | It has nothing but words, and most of them name columns, unless those are only two in their own places. A byte-order mark before the words counts too. |
| The first line of a joined file | It starts with a byte-order mark. |
| A total or a subtotal | The key has text, and the line has the sum of the values above it in a column, or as the first row that of all others. Its key must be a label such as `Total`, `Oslo total` or `All`, or else the sum must have ten terms of one sign and be 100,000 times their greatest common divisor. |
| The header, below a title | With `--create` and without `--skip-lines`, its key is the key's own name, as in `id,Indonesian`. |
| A label, a rule or a count | Its key is text such as `Total`, `Total assets`, `----`, `# note` or `(3 rows)`, or words in a key that is otherwise numbers. |
| A row of units | It is the first row, and has words in columns of numbers. |
| A footnote | It has words in its first field and nothing else, or no values at all. |
