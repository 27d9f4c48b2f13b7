# Parts: Parquet and compressed files, made on the nodes

## The problem

Without our client, a partner got only plain text, at five to nine times the bytes, and most readers turned its decimals into floats.
Stock tools need each file's exact length before they ask for it, and they resume by byte. But the length of Parquet or of zstd is no sum over rows, so neither the write path nor
[a measurement](measured-exports.md) can know it. The bytes must be made first, and must come out the same whenever a cache has lost them.
The target was 3.3 CPU seconds on an export node for each GB of NDJSON. **It is missed:** see [the cost](#what-it-costs).

## A source and an encoder

We first meant Parquet to be one more kind of recipe. But then a whole table would have been sorted and measured for nothing, which doubles the cost: a slice that keeps nearly every row takes 9.9 s a GB,
against 5.5 for the whole table in the same run. So an export has a *source*, which is a table or a recipe and gives pieces with totals, and may have an *encoder*, which joins those pieces into parts.
Slices, changes and changed columns needed no code for Parquet. A slice's parts end where its pieces do, and so show nothing of other rows.

An export's parts, one after another, are a file with offsets. That file *is* the compressed export, and a Parquet part is a stretch of it. So reading ahead, pacing, stalled clients, idleness and progress are the code that was there.

## Where the list lives

| Option | Outcome |
|---|---|
| Record a part's length only when it is first sent | Rejected. Listings need exact lengths, and polars silently skipped a part that was listed as empty. |
| Pad each part to a length that is known | Rejected. Copying tools download the padding, at 3.5 times the bytes. |
| At most 64 KiB in the meta group, with the hashes of lists that export nodes keep | Not built. Once those nodes are lost, one page of a 5 TB listing would wait for 12 GB to be encoded, and pyarrow gives up after 3 s. |
| **The whole list in the meta group's store, shared by all exports with the same rows and encoder** | Chosen. |

By arithmetic a part takes about 150 bytes there. It has 32 MiB of NDJSON, and up to 128 MiB in an export of over 512 GiB, so 5 TB makes 37,000 parts and about 6 MB. We have not run that size.
The list is not in the catalog, which only its last part changes. Since it grows as parts are made, clients can begin early, and a node that takes over goes on from its end.

A whole table's part is made beside its observer, so that only the encoded bytes cross the network. It is cached at a home that its first key hashes to, or else partners in step would all draw on one node for eight parts.
The cache has it in chunks of 1 MiB, since readers ask for every footer and for single columns.

## The encoder

The figures are from `BenchmarkPart`, which leaves out the scan: CPU seconds for each GB of NDJSON in three alternating runs, and then MB for each GB. These three tables are the ones that we tuned on.

| Encoder | ledger | tickets | events |
|---|--:|--:|--:|
| `pull`'s, fed from stored rows, a row group at a time (`6c85e0e`) | 2.3 to 2.5; 254 | 4.8 to 5.3; 223 | 3.8 to 4.8; 227 |
| Each page compressed as it fills, and dictionaries for all types (`7d63ad1`) | 1.8 to 2.3; 256 | 4.5 to 5.4; 226 | 3.3 to 4.1; 224 |
| **Also short values compared as two words, and one buffer for all pages** | 1.7 to 2.1; 256 | 4.2 to 5.1; 226 | 3.3 to 3.7; 224 |
| The same, with zstd's search on every page | 2.9 to 3.9; 249 | 4.6 to 5.2; 225 | 3.5 to 4.2; 222 |
| With only Huffman codes after a chunk's first page | 1.6 to 1.8; 263 | 2.1 to 2.5; 278 | 1.9 to 2.0; 338 |
| With Snappy (`9ac97b32`) | 1.6 to 1.8; 395 | 2.2 to 2.3; 343 | 1.9 to 2.2; 297 |

The third line's gain is within the noise. The last two halve the cost of prose, but a part is made once and sent to every partner, whose links are the night's limit.
Parquet's delta encodings would save an estimated 0.4 s and a tenth of the ledger's bytes. We did not build them, because [some readers lack them](parquet.md), and we cannot choose a partner's reader.
The ledger's parts are 1.6 times as long as the columns that `pull` takes for text.

## What it costs

These are the export node's CPU seconds for each GB of NDJSON, from `BenchmarkParts`, and then MB for each GB. Each table had 500 MB, and its processes shared four cores of a busy machine.
A row is one run over three instants, so compare within rows.

| Table | Parquet | `ndjson.zst` | A cold download of columns |
|---|--:|--:|--:|
| ledger | 4.9; 252 | 8.6; 314 | 5.7 |
| again | 5.9 | 9.4 | 6.9 |
| and again | 6.5 | 9.3 | 6.9 |
| tickets | 8.9; 225 | 10.1; 301 | 10.4 |
| events | 8.0; 223 | 10.0; 304 | 10.5 |
| orders, untuned | 9.5; 224 | 10.3; 288 | 13.2 |
| features, untuned | 7.5; 122 | 9.8; 233 | 8.9 |
| articles, untuned | 12.1; 400 | 11.0; 393 | 11.3 |

On eight cores, with the second encoder above, five instants of the ledger took 5.7, 4.3, 4.0, 4.0 and 4.6 s.

In a profile of the ledger at 4.5 s, the scan took about 1.2, the check against the write path's totals 0.6, the encoder 1.9, and SHA-256 0.2. The first two and the hash are owed before any encoding, so the target leaves the encoder about 1 s.
That check still writes each row as CSV, only for its checksum. Dropping it would not reach the target, and would let a damaged replica decide an export's bytes.

Sending cached parts cost 0.12 s for each GB of NDJSON and each of 16 readers. With a cache of 60 MB for 194 MB of parts, on a node limited to 512 MiB, 16 readers in step had each part made once more, and the node peaked at 423 MiB.

## What went wrong

- **The same rows gave other bytes on another processor.** The golden files passed with and without assembly, and we took that for proof. Then 27 of 30 random tables differed: parquet-go's run-length encoder,
  with AVX2, takes four equal indexes and four other equal ones for a run, and so cuts its runs elsewhere. Both results are valid, but a cluster of mixed machines would have answered 412. We now choose the runs, and the library only packs bits.
  All 30 then agreed between assembly, pure Go and `GOAMD64=v3`. We have not run arm64.
- **An export could be preparing for ever.** If a report came after one export's end and before an equal one's creation, and its leader saw neither, the work counted as done. Measurements had that fault too. Work is now repeated while any export waits.
- **One bad replica stopped a long part.** A retry chose replicas afresh for all thirty pieces at once, and so almost always met the bad one. It now finds a sound one for each piece first.
- **The first part came last,** since 32 requests raced for the slots: after 1.31 s of 1.36. With a window that opens gradually, one run gave 0.84 s of 1.37.

## What is left

- A long slice is measured and then encoded. Cutting its parts during the first pass would save about 2 s a GB, but their ends are not known until the sections before have answered.
- With a cache of under 256 MiB, lost parts are not made ahead of their reader, who then gets about 50 MB/s.

## The rules at cluster version 6

A part is made from stored rows that match their totals, and is cached at its home. Any node can make a lost one again, and sends it only if the hash is the same.
An encoder's name has a version, which golden files tie to its bytes.
