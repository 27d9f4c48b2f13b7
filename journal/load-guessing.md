# How much `load --create` guesses

## The problem

At 1dd3f3f, `--create` learned one decimal mark for the whole file, from every column, before it knew which columns were numbers.
A list `"3,7"` in one column made a rate of `1.085` in another into 1085, and the load succeeded. Reading the code for more of that kind found these:

| Input | What became of it |
|---|---|
| `192.168.100.200`, `100,200,300`, `(1)` | The integers 192168100200, 100200300 and -1 |
| `1.1` and `1.10` | One decimal |
| `007` after the first MiB of a pipe | 7 |
| JSON numbers with 17 digits | A rounded `float64` |
| `{"id":1.0}`, or a JSON array | A string column, which then refused the value |
| A line of totals | A row, and a key of text to fit it |
| `\N` and `\n` from PostgreSQL's text format | Text |

The cause was shared. The proposal used the same lenient reader as a load into an existing table. Leniency is right when the user has
declared that a column holds numbers, and wrong as evidence that it does.

## Options

| Option | Verdict |
|---|---|
| Make every CSV column text | Never wrong, but a ledger's ids would sort as text and its balances could not be added to. |
| Type a column only if an export would write the same bytes | Loses `1.5` beside `2.25`, and every date from `psql`. |
| Remember each column's values to find collisions | Exact, but memory follows the input. |
| Judge each column alone, and require one spelling for each class of number | Chosen. |

A number's class is its sign, its magnitude and its count of significant digits. Its shape is its text with the digits masked. Equal numbers
share a class, so if each class has one shape, equal numbers have equal text. That takes a small map for each column. It errs towards text: `1.10` beside
`1.2` is text although they differ, which suits version numbers. The same instant at two offsets counts as one value, or no
output of `psql` that spans a clock change could be typed.

A pipe is copied to a temporary file. [Load order](load-order.md) rejected that for loads in general because of the disk that it takes. For `--create`
it removes the guess from the first MiB, and creating the table first avoids it.

No rule can tell every total from a row: Total is also a company. So the rules for such lines never skip one. They only stop
the load, and `--verbatim` overrides them all. Decoding PostgreSQL's text format was left out, since whoever can write it can write CSV.

## What the property test found

`TestCreateKeepsWhatAFileMeansOrStops` draws files whose meaning it knows, and compares the table with that. The first rule for thousands separators
was that some value in the column has a fraction. Seed 1201 put `100,200,300` beside `1,234.50`, so now each grouped value needs its own
fraction. After that, 40,000 seeds passed; the test runs 2,000.

## Cost

`load --create --dry-run` of 2 million CSV rows with six columns, on four cores of a shared host, took 5.4 and 5.5 s, against 6.9 and 7.5 s at 1dd3f3f.

## The rules at cluster version 6

To read a value such as `01/02/2027` or `1,234`, `load` looks at the column's other values in the file's first MiB, and then at the other columns. Those alone never turn a decimal `1.085` into 1085.
If nothing settles it, the load stops, except that `1.234` has a decimal point unless its column is an `int64` or the file has semicolons. It also stops at a later value that contradicts its choice.

With `--create`, versions and part numbers such as `15.1.2507` and `1001/2/3` stay text: apart from `2027-01-31`, three bare numbers make a date only with a year from 1899 to 2100, 0001 or 9999. `15.1.2027` also needs `--date-order`, and so does `15.01.2027` with `--verbatim`.

If the table exists, `--create` uses it as it is, but stops at a value such as `007`, or such an empty field, in a column of numbers. It still checks that keys are unique. Above 7 million unsorted rows, that takes another pass and 24 bytes a row in `TMPDIR`, and a pipe stops there.
