# Sharing scans

Rendering a row costs about 2 µs, of which zstd is three fifths, the store a fifth and the text a tenth. Sending it,
once rendered, costs a twentieth of that. Partners on one instant already shared a rendering. Forty instants meant
forty renderings, which only ties with PostgreSQL.

## Blocks, not patches

| Design | For | Against |
|---|---|---|
| Patches from history, applied by the client | Work goes with the changed rows, however many. *Experiment:* 13 to 21 times less CPU for 40 instants. | Only our client gains. It is sent rows of an instant that it did not ask for. Inserts need a mark on the write path, and the older pin must last. Not built. |
| **Reuse compressed blocks** | Any client gains, and nothing but the export's own bytes is sent. The write path is untouched. | One changed row spoils its block of about 130. |

A block is 32 KiB of whole rows. A piece's home is the same at every instant. It offers a replica the first key and row count of
each block of its nearest rendering, the replica renders those that differ, and the home splices and checks the piece
against its totals. Only the new blocks are appended to the cache's file. A retry starts from nothing.

## Finding the changed blocks

| Way | Outcome |
|---|---|
| Equal totals | Rejected. A sum of CRC-32s can be kept the same on purpose. |
| Survey: scan without rendering, and look for the same count and no newer version | Kept, for when the older pin has gone. |
| History: the buckets that the earlier pin sees and the later does not name every update and delete | Kept. Inserts leave no mark, but they show as a surplus in the piece's row count, and only then are other blocks surveyed. |
| The newest timestamp as a property of Pebble's blocks | Not tried. It says nothing of deletes, or of the memtable, where recent writes are. |
| A list of changed keys for each gap between pins | Not tried. It would outlast pins and name inserts, at a cost to every write. |

The first plan was to survey in both directions. That is wrong when the cached rendering is the *later* one: every version at
the earlier instant passes the test, even one that was replaced in between. So a later rendering is used only while both are pinned.

`BenchmarkNextInstant` at `a4defe9`: 500,000 rows of 256 bytes, one write in ten an insert or a delete. The figures are
nanoseconds for each row of the table, from three iterations on a busy machine.

| Writes between instants | Skew | Blocks rendered | Afresh | Survey | History |
|---|---|---|---|---|---|
| 0.02% of rows | uniform | 2.5% | 2,124 | 251 | 153 |
| | Zipf | 2.3% | 2,267 | 268 | 91 |
| 0.1% | uniform | 12% | 2,317 | 512 | 452 |
| | Zipf | 9.5% | 2,581 | 479 | 319 |
| 0.5% | uniform | 47% | 2,257 | 1,724 | 1,498 |
| | Zipf | 33% | 1,935 | 856 | 882 |

The first pair is instants half a second apart under 1,000 transfers a second. The last is a fifth of the rows over 40 instants.
There blocks gain only 1.5 to 2.2 times, and patches would win by far. Blocks never lost to rendering afresh.

| Block, KiB | 8 | 16 | **32** | 64 | 128 | 1,024 |
|---|---|---|---|---|---|---|
| Compression ratio | 2.80 | 2.92 | **2.99** | 3.03 | 3.07 | 3.17 |

zstd's default level compressed no better up to 128 KiB, and was a quarter slower.

`TestEveryInstantMatchesTheModel` reads instants of a real range in any order, and allows no retry, since one would hide a mistake.
Eight faults were planted in the comparison, and the tests caught each.

## Sending

Server CPU for one copy of 1.28 GB that is already rendered, with no live load.

| Change | Before | After | Kept |
|---|---|---|---|
| Plain clients share the last 1,024 decompressed frames | 4.1 s | 1.7 s; 85% of bytes were shared among 40 | yes |
| Writes of 512 KiB, not 128, compressed | 0.48 s | 0.46 s | no: four times the memory for each client |
| The same, plain | 1.7 s | 2.6 s | no |

Before that, each frame was a write of its own. The last 48 MiB of pieces also stay in memory, because reading and checking the file
was a fifth of the cost of a compressed copy. What is left is mostly the kernel's sending. `sendfile` was not tried: it would skip
the check of the cache, and TLS rules it out. The client takes 2.6 s a copy, and was not tuned.

## What failed

- **Pacing each small step.** Surveying a block takes far less time than waiting for a turn, and the scan slot is held meanwhile.
  Forty instants used 0.7 of the 2 cores that they were allowed. Small steps now run up a tab.
- **Emptying the cache with the last export.** In a staggered night of quick exports, two thirds of the bytes were rendered
  afresh. The likely cause is that one export often ended before the next began, so renderings now linger for 3 s.
- **Counting on the older pin.** With 40 instants, about a quarter of the bytes were surveyed although nothing was inserted.
  The likely cause is that the partner ahead confirms its progress, which releases that section's history.

## The client's window

Four consecutive pieces lie in one range, so only its replicas rendered. The window now grows while the writer waits for pieces
that are slow to begin, up to four for each node, 64, or 192 MiB. It shrinks if they are slow to arrive, which means a full link,
or take over a second to begin, which means a queue. Its gain on a large cluster has not been measured.

## Memory

A node lends 256 buffers, each for a piece of up to 4 MiB of text: 1 GiB if rows do not compress at all, and briefly twice a
piece's size while it is rebuilt. Shared pieces add 48 MiB, decompressed frames at most 128 MiB, and each download 128 KiB.
Measured at `817bdbb`, with each client stalled at a different offset, and `--memory-bytes` at 64 MiB:

| Stalled clients | Rows of 256 bytes: live heap, resident | Rows of 0.9 MB: live heap, resident |
|---|---|---|
| 0 | 50 MiB, 431 MiB | 53 MiB, 407 MiB |
| 40 | 207 MiB, 331 MiB | 379 MiB, 697 MiB |
| 120 | 287 MiB, 446 MiB | 599 MiB, 1,017 MiB |

The idle node had just started, and had not yet returned the memory that this took.
