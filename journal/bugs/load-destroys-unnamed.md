# A load destroyed what its user had not named

**The rule.** A load erases no column that the input lacks, replaces no table by a cut file, stores no delete as a row, and keeps different values different.

**Found by** reading the manual's caveats as bugs, and trying each with default settings. All four exited with 0.

| How it showed | Cause |
|---|---|
| Two balances were corrected by NDJSON with only `id` and `amount`, and those rows lost their holders. A replacement from a slice opened a grant with `is null` to all rows. | A row replaces the whole row with its key. A missing column was only a note, and only in CSV. |
| A CSV that was cut inside a value left 41 of 100 rows, with 25 for 25000. | To name a file with rows was to vouch for it. Only a pipe's last line was looked at. |
| A file of changes was refused with the advice `--skip-unknown`. With that, each deleted row became a row of nulls. | `load` knew nothing of `_op`. |
| With `--create --null '\N'`, an empty phone number and a null one both became null. | An empty field never counted against a type, although beside a word for null it is the empty string. |

## Missing columns

Each row must give every column, unless the table is missing or has no rows, or the user passes `--null-missing`.

| Option | Verdict |
|---|---|
| Refuse only a column that the whole input lacks | It still erases when one line corrects an amount and the next a holder, and a pipe shows it too late. |
| Keep the stored value | It needs a read for each row, or a new operation, and has no meaning for `--replace`. |
| Look each such row up, and refuse only if a value would go | It is exact, but a round trip a row makes a load of sparse NDJSON slow without saying why. It misses a replacement with other keys. |
| Refuse in every table that exists | It stops the first load into a table that was just defined, where nothing can be lost. |
| **Refuse in a table that has rows** | Chosen. It takes one scan for one row. A scan that fails, or takes 5 s, counts as rows. |

None but the last was built. Its price is that NDJSON which leaves out its nulls needs the flag from its second load on, also with `--create`.
The table is looked at once, and someone may write to it afterwards. So such a row is put on the condition that its key has none, which `TestAMissingColumnErasesNothingInRowsThatAreWrittenMeanwhile` checks. The price is that such input cannot repeat a key in a later batch without the flag.

Two paths would have passed the check. A load that loses the race to create its table goes on to add to it, so it now checks again.
And sorted NDJSON was only skimmed, since the nodes parse it, but a node takes a row that lacks a nullable column. So it is now parsed by the client too, if the table has rows and a nullable column.

That has a cost. These are three alternating replacements by 2 million sorted rows, 168 MB, with one node on the same eight cores. The machine was busy, and busier in the second series.

| | Seconds | The client's user CPU, in seconds |
|---|---|---|
| Skimmed, as before and with `--null-missing` | 0.51 to 0.52 | 0.28 to 0.32 |
| Checked | 1.98 to 2.15 | 1.15 to 1.23 |
| Second series: skimmed | 0.82 to 1.39 | 0.39 to 0.46 |
| Second series: checked | 2.88 to 3.18 | 1.67 to 2.02 |
| Second series: parsed within the skim, without keys or an index | 2.51 to 3.05 | 1.35 to 1.50 |

The guess that the check's keys and index were the cost was wrong, so the last form was dropped. The way to win the time back is to have the nodes refuse such rows, since they parse each anyway.

## Cut files

A file replaces a table only if its text ends with a line end. That holds for NDJSON and for compressed text too, and for a footer, since `--skip-footer` would otherwise drop the cut row in the footer's place.
With `--expect-rows` only a CSV row needs its end, since the count covers the rest.

A cut that falls just after a line end leaves the bytes of a whole, shorter file. Only a count, or `pull`'s zstd, can show it.
Asking every file for a count would end that case, and with it the plain `load --replace FILE`. The label on a pulled file cannot tell a cut from an edit that was meant, and a copy lacks it.
A load that adds rows still takes an unended last line, since many editors save one.

## Changes

A column `_op`, in any case, is refused under every option, unless the table is defined with it. `--create` does not define it, and a column `op` does not count, although other names are matched without their underscores.

## Empty and null

With a word for null, an empty field makes its column text, as `""` already did. It does so even if the column has no null, so that the type does not depend on one night's rows.
If the table exists with another type, `--create` stops there, as it does at `007`. Without `--create` the user has chosen the type, and an empty field in it is null as before.

## Evidence

`TestAMissingColumnErasesNothingUnlessThatIsAllowed`, `TestAMissingColumnIsFoundDeepInASortedFile`, `TestAMissingColumnErasesNothingInATableThatAppearsMeanwhile`, `TestOnlyInputThatIsKnownToBeWholeReplacesATable`,
`TestAFileOfChangesIsRefusedWhateverTheOptions` and `TestCreateKeepsAnEmptyFieldApartFromAWordForNull`, all in `load`, each fail with their part of the rule taken out.

91 variants of a CSV and an NDJSON file, as people and spreadsheets save them, were added to a table and replaced one, with this change and with release 0.5.
The only differences were the intended ones: a missing column is refused in both modes, and a missing last line end with `--replace`.

**A model-run tester** gave `--create` 21 files with values that could be merged, and none was. Short rows, misspelt headers, changes in three forms and five cut files were all refused. The tester added the condition on rows that leave out a column.
