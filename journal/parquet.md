# Parquet as the rows arrive

`pull` kept a Parquet download as zstd text, read it back, and gave it to the library a row at a time. For 513 MB of NDJSON on four cores that took 6.3 s, where CSV takes 0.55.
The aim was to be no slower than CSV. **That aim is missed:** Parquet now takes 1.1 to 1.8 s.

All figures are for the ledger's 2 million rows, from a warm export node on a fifth core, into a file on ext4. Other jobs kept the 32-core guest at a load of 20 to 45,
and the same run took between one and one and a half times its best time.

## What is possible

A Parquet pull has to make the NDJSON anyway, because the checksum, the digests and the SHA-256 that `verify --export` uses are all of that text. That is about 1.7 s of CPU,
which is already what a whole CSV pull takes. So Parquet could equal CSV only by checking less, or if converting and compressing cost nothing.

## The options

| Question | Option | Outcome |
|---|---|---|
| Where the values come from | The decoded blocks, and a parser for pieces with patches | Not built. It would save about 0.6 s of 4 s of CPU, but the file would come from values that no check has seen, and by two paths. |
| | **The verified text, by a scanner that takes only an export's own lines** | Kept. One path serves blocks, patches and plain text. |
| How a killed run goes on | Keep the text too | Rejected. Compressing it and reading it back would about double the CPU, and plain text needs four times the file's room. |
| | The footer's entries in the state file | Rejected. The state is rewritten five times a second, and 30,000 row groups would make it tens of megabytes. |
| | **A trailer after each row group** (`e99865c`) | Kept. Readers go by the footer's offsets and never see it. The library's writer cannot go on with a file, so we write the pages ourselves, with its Thrift types and its run-length coder. |
| An interrupted run's open row group | Write it short | Rejected. Another run that has taken over would put other bytes at the same offset. A run loses the open group, so a small table gets sixteen. |

## Encodings and the codec

Each cell has bytes and nanoseconds for a value, on 32 MiB of the ledger in pages of about 8,000 rows, as the best of five runs.

| Column | Plain | zstd, fastest | Snappy | Huffman codes alone | Parquet's deltas |
|---|--:|--:|--:|--:|--:|
| `id` | 8 | 1.0, 57 | 4.0, 11 | 3.0, 30 | 0.2, 1 |
| `balance` | 8 | 4.1, 76 | 6.2, 27 | 4.6, 28 | 3.6, 3 |
| `updated_at` | 8 | 7.0, 25 | 8.0, 0 | 7.0, 21 | 5.9, 3 |
| `reference`, a UUID | 40 | 20.3, 220 | 37.3, 60 | 21.3, 53 | |
| `memo` | 52 | 24.0, 303 | 40.2, 123 | 29.0, 77 | |

The three short string columns get dictionaries. We had expected to choose Snappy, but Huffman codes alone are about as quick and far shorter, and a zstd frame may hold just those.
So the first page of each chunk is compressed both ways, and the rest get zstd's search only if it saved over a fifth (`725e089`).
Deltas would save about 100 ns and 3 bytes a row. We left them out, because release 0.1 wrote only plain values, and some older readers lack deltas.

| Step | Seconds | CPU seconds | File |
|---|--:|--:|--:|
| Release 0.1, one run | 11.6 | 14.7 | 117.0 MB |
| Four row groups at once, after the download; three runs | 5.7 to 6.4 | 17.4 to 19.9 | 117.1 MB |
| As the rows arrive, with zstd throughout; three runs | 1.8 to 2.5 | 5.5 to 7.4 | 116.3 MB |
| With Huffman codes where the search does not pay, and a quicker dictionary; three runs | 1.1 to 1.6 | 3.3 to 4.7 | **127.0 MB** |
| The same code, alternating with the second row on a busier machine | 1.7 to 1.8 | 5.0 to 5.1 | |

The last step buys about a third of the time with 9% more bytes. Debian's index of packages grew by 2% against release 0.1, and a table of every type with many nulls by 4%. Nothing was tuned to those two.
Three workers in place of four made no difference. About a fifth of the CPU is the first touch of 600 MB of memory, which a longer pull pays only once.

## Checks

pyarrow and DuckDB 1.5.1 read the same values and schema from the new files as from release 0.1's, for all three tables, and for a file whose pull was killed eleven times.
pyarrow also agreed with every row group's bounds and counts of nulls, and with the pages' CRCs. Release 0.1's `verify` accepts the new files.

Two things were given up. The file has no index of pages, so readers pass over whole row groups only. And an unfinished Parquet download of release 0.1 starts again, because its part holds text.

## The rules at cluster version 6

For a single `.parquet` file, `pull` converts the verified NDJSON as it arrives, on up to six cores and in about 600 MB of memory, or more for a table of over 1 TB.
A row group holds about 32 MiB of NDJSON, with zstd pages and statistics. An interrupted run continues after its last whole row group.
