# The types `date`, `uuid`, `json` and `bytes`

## The problem

`load --create` made `1982-03-04` a timestamp at midnight in UTC. A model-run partner read the Parquet copy with DuckDB in New York's time zone, and got 3 March. UUIDs and documents arrived as strings, which every partner had to cast.
A line's bytes can never change once it is released, since stored totals and half-finished downloads depend on them. So each choice below is for good.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A date's years | 0001 to 9999 | The year 0000, which PostgreSQL and Python cannot read. Timestamps needed an exception for it. |
| A UUID's storage | 16 bytes, which sort as the lower-case text does, and as in PostgreSQL and Parquet. In a block of columns it is two integers, as a decimal is. | Its text, which needed no new code, but takes 37 bytes in the row and 38 in the key. |
| A `json` value's text | No spaces, strings escaped as a string column's are, and numbers and the order of members as written | RFC 8785, which rounds numbers to floats. The text as sent, which may have line breaks, and would differ by how the sender's library escapes `<` or `é`. |
| A name that an object has twice | Refused | Keeping both. PostgreSQL's `jsonb` keeps the last, so partners' copies would differ by their tools. |
| JSON's `null` | It is the null cell. Inside an array or an object it is kept. | A value of its own. NDJSON has one spelling for both, unless a null cell leaves its member out, and every reader takes those alike. Allowing it only in a column that is not nullable would let a client's missing value through. |
| Nesting | 100 levels, as in MySQL and MongoDB. A request's limit rose from 64 to 104 to hold such a value. | No limit, since the decoder recurses. |
| `bytes` in CSV | PostgreSQL's `\x00ff` | Base64, as in JSON. `COPY` into `bytea` takes base64 without an error and stores its letters, which is a wrong answer in the manual's own recipe. |
| What `--create` proposes | `date` if no value has a time, and `json` for a column with objects or arrays, where it used to stop | `uuid`, `bytes`, or `json` for CSV text. Each would be a guess, and would change the text of values that load well as strings. |

A CSV line used to be no longer than its NDJSON line. With hexadecimal bytes or a document's doubled quotes it can be nearly twice as long, which the window of `--base` and the loader's limit on records both hold.

## Checks

DuckDB 1.5.1 and pyarrow read 100,000 random rows from Parquet in New York's time zone, and DuckDB also from CSV. Every value equalled the NDJSON's, and the Parquet types came out as `DATE`, `UUID`, `JSON` and `BLOB`.
`TestPostgresReadsAndWritesDatesUUIDsDocumentsAndBytes` takes rows to PostgreSQL and back.

## Cost to the older types

The figures are from three cores of a shared Intel Xeon.

| | Before | After |
|---|---|---|
| `BenchmarkMeasure`, best of 10 | 274 ns | 275 ns |
| `BenchmarkAppendLine` as NDJSON and as CSV, best of 10 | 134 and 102 ns | 138 and 102 ns |
| `BenchmarkParseRow`, best of 10 | 882 ns | 955 ns |
| The same, in six builds with `-ldflags=-randlayout` | 923 to 1,152 ns | 939 to 1,105 ns |
| `BenchmarkPiece` of the ledger as NDJSON, encoding and decoding columns, best of 12 | 10.6 and 3.73 ms | 10.8 and 3.79 ms |

**A wrong guess.** The 8% in parsing seemed to come from the new cases in the parser's switch. Moving them to a function of their own gave 968 ns. Shuffling the linker's layout showed that the first build had only been placed well.
