# The second night

A partner has yesterday's copy, so rows that have not changed need not cross its link again. No pin may be held between the nights, a wrong or damaged
base must cost only time, and the partner must see nothing that is not in the new export. The aim was 3%, 15% and 105% of a whole copy's bytes, with 1%, 10% and all of the rows changed.

## The options

| Way | Outcome |
|---|---|
| Send the rows whose version is after the base's timestamp | Rejected. The file does not hold its timestamp, so it needs a second file that can be lost or stale. It says nothing of deletes, of damage, or of a table that was made again. And it scans the table for each partner. |
| The client sends a hash of every row | Rejected. Three bytes a row are 7% of a whole copy, however little has changed. |
| Invertible Bloom filters | Not tried. They need the size of the difference beforehand, and about 26 bytes for each changed row. |
| **Hashes of groups of 16 rows come down, and hashes of the rows that are left over go up** (`cfc9198`) | Kept. It is rsync on rows, in two round trips a piece, and nothing is stored. |

The client needs each piece's keys to find its place in the base. A piece's span would do, but it may begin with the key of a deleted row. So the outline has the keys of its first and last rows.

The node answers from the piece's cached columns, which it decodes, and not from the index. So any node can answer, a stack is resolved before anything is sent,
and no replica is scanned twice. The price is two decodings of each piece, and encoding the changed rows. Outlines and answers are kept for other partners,
so forty who share both nights' instants cost about what one does.

A short hash is wrong now and then. A row is therefore sought only among the next 12 spare rows, or else together with its neighbour. By arithmetic that spoils one piece in a
thousand with a tenth of the rows changed, and the digest then sends the client to fetch it whole. Sixty-four sampled rows tell the client when asking would not pay.

## Bytes

Three storage nodes and one export node at `2daf6ef`, counted at the client's sockets, as shares of what a whole copy brings down. The bases were made from the export: one changed row in ten is
missing, and the others differ. Ordered keys are the ledger's 2 million rows. Random keys are 400,000 of them, keyed by their UUID.

| Rows changed | Ordered keys: down | Up | Random keys: down | Up |
|---|--:|--:|--:|--:|
| 1% | **2.6%** | 1.3% | **2.5%** | 1.4% |
| 10% | **14.0%** | 6.1% | **14.1%** | 6.6% |
| 30% | 36.9% | 7.3% | 36.3% | 7.9% |
| 50% | 59.5% | 7.0% | 60.4% | 7.6% |
| All | **100.9%** | 0.2% | **100.9%** | 0.2% |
| Production's 4.3 writes a row, uniform: 98.6% | 100.9% | 0.2% | 100.9% | 0.2% |
| The same, Zipf 0.99: 54% and 56% | 64.4% | 6.8% | 69.1% | 6.6% |
| A tenth more rows at the end, and 1% updated | 12.4% | 1.2% | 13.1% | 1.2% |

The aims are met for what comes down, which is what `wire_bytes` counts and what limits an export node. With what goes up, the first two are missed: 3.9% and 20%.

## Where it gains nothing

- **Uniform writes at production's rate** change nearly every row. A row counts as changed even if only its balance did.
- **On a fast link** it saves no time. Over loopback, `pull` took 0.97 s for 513 MB with an unchanged base, and 0.97 s without.
- **Partners with different bases** each cost the export nodes a decoding of the table, about 0.3 µs a row, and a few microseconds for each changed row. Sending a whole copy costs
  about a tenth of the first. We expect a rush of forty such partners on unlimited links to be slower than whole copies, and have not measured it. So the manual offers it beside the plain cron line, not in its place.
- **A link that cuts all connections every 400 KB** loses the answers in flight, which cannot go on from a byte as whole pieces do. With a tenth changed, at 10 MB/s and 100 ms, it took 59% of the bytes and
  29 s, where a whole copy took 43 s. A clean link took 14% and 2.7 s, against 8.7. Cutting each connection after 400 KB made it 14.6% and 3.1 s.
- **Parquet** cannot be a base.

## Why it is not the cron line

It was to become the documented cron line if it never lost. Later measurements, on the same 2 million rows, show that it does lose.

| | A whole copy | With a base |
|---|--:|--:|
| Loopback, a tenth changed, a new base each time, the export node on one core; three runs | 0.57 to 0.64 s | 2.2 to 3.6 s |
| The export node's CPU in those runs | 0.12 to 0.14 s | 1.9 to 3.2 s |
| 10 MB/s and 100 ms, all rows changed; one run | 9.0 s | 9.4 s |
| The same at 300 ms | 11.0 s | 13.8 s |

## Comparing without text

A node decoded each piece twice, once for the outline and once for the answer, and then parsed the rows that the client lacked. Since `90fe95f` the index of a piece of columns has each row's hash for comparing,
and those rows are picked straight from the block. A borrowed piece, or the answer for a patched one, is still decoded. The node's cost [fell by 2.2 to 2.7 times](export-tier.md#what-a-piece-costs), to between 2.7 and 5 s a GB, where the aim was 1.

On the ledger, 37% of what is left is packing the answer, since a tenth of a piece has too few repeats for a vocabulary and needs zstd. Picking takes 23%, and reading the index twice 14%.
The digest's own hashes would have saved the index 4 bytes a row, but released clients compare by another hash, and would have fetched every piece whole.

## Answering in the block's own encodings

With a tenth changed, a node spent 28 to 41% of its time picking rows, which it printed as text, and half on packing them, which tried every encoding again.
Since `ced4a80` each column of an answer keeps the encoding that it has in the piece, with its dictionary or vocabulary cut down to what is still used.

These are one export node's CPU seconds for each GB of NDJSON, on tables of 100 MB, with four new bases for each figure. The builds took turns on eight cores, three times each.
The machine's speed varied by half, as the cost of a cold copy showed, and the first run before the change had its best stretch. The last three tables were not tuned on.

| Table | A tenth changed: before | After | A hundredth: before | After |
|---|--:|--:|--:|--:|
| `ledger` | 1.9, 2.8, 2.8 | 1.5, 1.3, 1.2 | 1.3, 2.1, 2.0 | 1.4, 1.3, 1.2 |
| `tickets` | 2.7, 4.0, 4.1 | 2.3, 2.2, 1.9 | 2.1, 2.9, 2.5 | 2.0, 1.7, 1.4 |
| `events` | 2.6, 4.0, 3.8 | 2.2, 2.1, 2.1 | 1.7, 2.7, 2.5 | 1.9, 1.7, 1.7 |
| `orders` | 2.7, 4.3, 4.3 | 2.5, 2.2, 2.4 | 1.7, 2.8, 2.5 | 2.1, 1.8, 1.9 |
| `features` | 3.0, 4.7, 4.6 | 3.4, 2.8, 3.3 | 1.4, 2.4, 2.4 | 2.0, 1.7, 2.0 |
| `articles` | 3.6, 6.2, 5.1 | 2.5, 2.2, 2.4 | 2.7, 4.2, 3.7 | 1.8, 1.8, 1.9 |

In single runs on the first three tables, measured against the cold copy of the same run, keeping the encodings gained a quarter by itself.
Another sixth to a quarter came from three changes made together: trying zstd only in columns where it had won, sizing the answer in advance, and matching hashes as words.

The price is in the ledger's bytes, which rose from 13.7% of a whole copy to 14.7%, and from 2.2% to 2.4%. A tenth of its piece hardly repeats a word. I had expected a sorted vocabulary to make up for its indexes, and it does not quite.
The other tables' bytes stayed within the runs' spread.

**The aim of 1 s is missed.** A hundredth costs most of what a tenth does, since every Huffman code of the block is still decoded, and each short run of the answer builds a table of its own.
Only a second cached form that can be read at any row would avoid the first. A piece that is patched or borrowed still goes by way of its text, at 2 to 3.5 s a GB.
