# How a row is stored

## The problem

An export knows its length and checksum without a scan because every write updates totals. So each replica renders
the old and the new row in both formats on every write: twelve lines for an update. Every exported byte is rendered from the
stored row as well. Parsing happens once per write. The encoding should therefore favour rendering, and must give the
same bytes in every release.

## Options

Figures are from `go test -bench . ./internal/format/schema` at f562e73, on one core of an AMD EPYC, for a row of seven columns
that is 254 bytes as NDJSON. None of these calls allocates.

| Stored as | Bytes | NDJSON | CSV | Both, with CRCs |
|---|---|---|---|---|
| Binary cells, strings scanned for escapes eight bytes at a time when rendered | 155 | 163 ns | 136 ns | 318 ns |
| **Binary cells, with two bits in a string's length that say whether each format must escape it** | 155 | 127 ns | 105 ns | 284 ns |
| The NDJSON line itself (not built) | 254 | a copy | a parse | a parse |

The first row is the second with `readString` computing the flags; it was never committed. Storing the line would make NDJSON
exports free, but it is 64% larger in the log, the store and every kept version, and each write and `add` would pay for
parsing: 705 ns with the strict tokenizer.

## The choice

Binary cells with flags, described on `schema.Row`. Key columns are in the row too, so rendering needs nothing else.
Keys have an encoding of their own, which sorts by bytes (`key.go`). Decimals are 128-bit integers, which hold 38 digits
without `math/big`. Golden files in `internal/format/schema/testdata` fix both encodings and both export formats.

The flags tie stored rows to the escaping rules. That costs nothing, as those rules can never change anyway.

## What we learned

- Scanning for escapes matters less than expected: a fifth of a line. Formatting numbers and times is the larger part.
  `Measure` first rendered two whole lines (389 ns at 9cd6d0d). Formatting each value once for both, and taking a time's
  digits from a table, brought it under 300 ns.
- `time.Parse` cannot enforce "no finer than a microsecond": it drops digits after the ninth without a word.
- `encoding/csv` cannot read an export back. It makes `""` and null alike, and turns CRLF inside a field into LF.
- A buffer passed to `hash/crc32` escapes to the heap, so `Measure` borrows its buffers from a pool.
