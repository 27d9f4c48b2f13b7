# Columns on the wire

Export nodes are bound by their links, and a real partner by its own, so bytes are the wait. A row of the benchmark's ledger took 85 bytes as
zstd frames of text. A throwaway program had found 48 for typed columns with zstd, and 532 for a wide row. The aim was 50 and 550, and never more than text on any table.

Unless a figure says otherwise, it is from one 32-core guest that other jobs kept at a load of 10 to 100. Bytes repeat exactly. Times do not: gaps under about 20% mean little.

## The choices

| Question | Options | Choice |
|---|---|---|
| Whose format | Parquet's or Arrow's encoders are well kept, and Parquet's are already linked in. But they have nothing for hexadecimal identifiers or for words, which are three quarters of a ledger's bytes, and their readers make values where we need text. We did not measure them. | Our own, on klauspost's zstd and huff0. It is about 1,500 lines, fuzzed, and held still by a golden block. |
| How large a block | Small blocks lose little when a link drops, but repeat their vocabulary. | A piece is one block. An answer goes on from any byte, under a tag that names the frames, so a cut loses nothing. |
| Patches | Patches of rows in columns would save perhaps a third of a patch. | Patches stay text, and the client applies them to the text that it has made. So the index, the digest, the cache's files and the rules on who sees which instant did not change. |
| One cached form for all formats | A block does not depend on the format, but the index and the patches do. And curl would need its text made and compressed again. | Not done at first; the formats [now share the block](render-cost.md#one-block-for-both-formats). Columns are a rendering of their own, so a night with both `pull` and curl scans twice, and curl's path is as it was. |
| Never more than text | Compressing the text too would add half to the encoder's time. | A thirty-second of the text is compressed (at first a sixteenth). Unless columns beat that by a quarter, all of it is, and the shorter is kept. Text wins where columns copy each other, and for one row of 500 columns. |

The encoder tries what the values allow, and keeps the shortest: offsets, differences or a dictionary for integers, in planes of bytes; floats as scaled
integers; and for strings a dictionary, a pattern of hexadecimal digits, a vocabulary of words, shared prefixes, or zstd.
It [now rules most of those out by samples](render-cost.md#packing), so the times of encoding below are those of the first version.

## Bytes and time

`BenchmarkPiece` in `internal/format/columns` at `f7cb23d`: one piece of 4 MiB as NDJSON, the median of three runs. Each cell has text in frames of 32 KiB, and then columns.
The last two tables are not in the project. They are the start of Debian 12's index of packages (14 columns), and the lines of Go's package `net` by file and line. Nothing was tuned to them.

| Table | Bytes a row | Encoding, ns a row | Decoding to text, ns a row |
|---|--:|--:|--:|
| Ledger, 256 bytes | 85.4, **39.0** | 1,570, 3,720 | 339, 308 |
| The same, with text keys | 78.1, **36.7** | 1,630, 2,970 | 299, 284 |
| Ledger, 1,667 bytes | 1,025, **333** | 9,840, 17,200 | 2,320, 1,020 |
| Ledger, 900 KB | 901,000, **196,000** | 2.6 ms, 10 ms | 0.26 ms, 1.1 ms |
| Orders: decimals, nulls, prices, URLs | 24.4, **9.2** | 722, 1,770 | 216, 282 |
| Three random floats and a time | 35.9, **20.8** | 838, 447 | 194, 488 |
| 200 columns, nine tenths null | 366, **76.8** | 13,700, 32,400 | 4,020, 6,140 |
| Random bytes in base64 | 154, **150** | 1,690, 2,440 | 335, 379 |
| Debian's packages | 174, **115** | 3,470, 17,500 | 826, 937 |
| Lines of source code | 14.4, **7.9** | 385, 2,100 | 102, 249 |

The ledger flatters the vocabulary: its memos are drawn from 8,192 words with no phrases, which is zstd's worst case. That is the gap between 48 and 39, and between 532 and 333.
Expect real tables to shrink by a third to a half, as the last two do.

On a running cluster of three storage nodes and one export node, with 2 million rows:

| | |
|---|---|
| A whole copy, with HTTP's headers | 40.9 bytes a row, since pieces are shorter than 4 MiB |
| A staggered night: 40 instants, uniform writes to a fifth of the rows | 45.5 bytes a row. The nodes rendered five copies' worth, for 41. |
| 10 MB/s, 100 ms away: clean; each connection cut after 400 KB | 8.7 s; 9.3 s and 1.001 times the bytes |
| The same, 300 ms away | 10.9 s; 15.7 s and 1.001 times |
| 100 ms away, and all connections cut at once after each 400 KB | 42.6 s and 1.02 times. Each cut costs two round trips for 40 ms of data. At 300 ms it had not ended after 100 s. |

The link was simulated in the client's dialer, with no lost packets and no slow start. On the reference cluster the first rush with columns took 81.6 s, at 2.0 GB a copy.

A patch costs about 105 bytes a row where its base costs 39, so a stack of columns may exceed its piece by a tenth, not by a quarter. That means two or three renderings in a staggered night.

## The client's CPU

With half the bytes, the partners' CPU limits the reference night. These are nanoseconds for a row of 256 bytes, from profiles of `pull` just before `f7cb23d`.

| | Text | Columns |
|---|--:|--:|
| Receiving | 24 | 7 |
| Decoding, and writing the text to memory | 400 | 450 |
| Finding rows, CRC-32 and the digest | 230 | 170 |
| SHA-256, which cannot be split between cores | 218 | 217 |

So one `pull` cannot pass 1.2 GB/s here, and four cores cannot pass about 1 GB/s. It reached 0.5 GB/s into a file, with either form.

| Step | Decoding, ns a row, in a benchmark where zstd took 280 to 320 |
|---|--:|
| Whole columns into arrays, and then a row at a time through `append` | 370 |
| Batches of 32 KiB, each column printed in a loop of its own | 360 |
| Copies of 16 bytes. We had copied 64 at once, which Go turns into a call. | 290 |
| Dates and digits without division by ten or package `time`, and smaller loops over planes (`8b79185`) | 215 |

**The benchmark misled us.** It writes into one buffer, which stays in the cache, and that 215 did not repeat. `8b79185` says that columns take less time than zstd, and in a real download they did not.
`Client.Download` into nothing, on four cores, as the median of five alternating runs, in nanoseconds of CPU a row:

| | NDJSON | CSV |
|---|--:|--:|
| Text (`a1b057b`), in two series | 548, 564 | 413, 463 |
| Columns (`900ecea`), in the same two | 578, 536 | 549, 600 |
| Checking each batch while it is in the cache; first series. Not kept. | 586 | 548 |
| And making the lines in a small buffer first. Not kept. | 625 | 579 |
| The vocabulary rebuilt in registers, and words looked up before they are placed (`f7cb23d`); second series | **495** | **571** |

So NDJSON costs a client about a tenth less than before, and CSV about a quarter more. The profile is now flat. What is left would take vector instructions.

## Compressed and Parquet files

`pull` compressed its output, and converted it to Parquet, on one core. `2daf6ef` compresses each piece as frames of up to 1 MiB at once, which makes the file 1.7% longer,
and converts four row groups at once. For 513 MB of NDJSON on four cores, one run each: `.zst` went from 7.2 s to 3.8, and Parquet from 19.7 s to 6.8, where CSV takes 0.7.
Parquet is still made from text, and about 40% of its time is zstd. To match CSV it would have to be written from the blocks, which patches of text prevent.
