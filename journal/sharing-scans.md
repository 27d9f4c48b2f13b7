# Sharing scans

Rendering a row costs about 2 µs, of which zstd is three fifths, the store a fifth and the text a tenth. Sending it,
once rendered, costs a twentieth of that. Partners on one instant already shared a rendering. Forty instants meant
forty renderings, which only ties with PostgreSQL.

## Blocks first, then patches

| Design | For | Against |
|---|---|---|
| Reuse compressed blocks, of 32 KiB of whole rows | Any client gains, and nothing but the export's own bytes is sent. | One changed row spoils its block of about 130. |
| Patches of rows, applied by the client | Work goes with the changed rows. *Experiment:* 13 to 21 times less CPU for 40 instants. | Only our client gains. It is sent rows of an instant that it did not ask for. |

We first built only blocks. They do well under few writes, but a staggered night writes a fifth of the rows over 40 instants, and
then a third to a half of the table was rendered again for each. So patches were added (`7e06bab`), and blocks remain for other clients.
Patches go only to a key that could have exported the other instants itself.

`BenchmarkNextInstant` at `e0e42a2`: 500,000 rows of 256 bytes on two nodes, one write in twenty an insert and one a delete. The figures are nanoseconds for
each row of the table, to make an instant ready but not to send it. Each is the median of three runs on a shared machine, which were up to 41% from it.
*Log* and *survey* are the two ways of [finding the changes](#finding-the-changes).

| Writes between instants | Skew | Afresh | Blocks: share rendered | Survey | Log | Patches: share rendered | Survey | Log |
|---|---|---|---|---|---|---|---|---|
| 0.02% of rows | uniform | 2,518 | 2.5% | 521 | 155 | 0.02% | 451 | **58** |
| | Zipf | 2,447 | 2.3% | 539 | 182 | 0.02% | 538 | **66** |
| 0.1% | uniform | 2,351 | 12% | 901 | 466 | 0.11% | 573 | **86** |
| | Zipf | 2,264 | 9.4% | 720 | 402 | 0.08% | 529 | **75** |
| 0.5% | uniform | 2,513 | 49% | 1,780 | 1,382 | 0.53% | 591 | **155** |
| | Zipf | 2,525 | 34% | 1,303 | 1,025 | 0.35% | 626 | **124** |

The first pair is instants half a second apart under 1,000 transfers a second, and the last is the staggered night. There blocks gain 1.8 to 2.5 times
on rendering afresh, and patches 16 to 20. Without the log, patches gain only 4.

Whole nights on five processes: 2 million rows, 40 instants in 40 s, Zipf, with inserts and deletes. The runs alternated, and
[performance](../docs/performance.md#five-processes-on-one-machine) has their method and their latencies, which miss the gate with either build.

| | Longest wait, s | Median | CPU s a copy | Rendered, GB, for 41 copies of 0.5 | Between nodes, GB | A copy on the wire, MB |
|---|---|---|---|---|---|---|
| Blocks (`3e5e7b0`) | 135, 164, 180 | 119, 151, 157 | 13.0, 7.8, 7.8 | 12.0, 12.4, 12.6 | 3.3, 3.1, 2.9 | 173 |
| Patches, and all that follows here (`e0e42a2`) | 50, 50, 44 | 36, 37, 32 | 4.1, 3.1, 2.6 | 2.0, 2.0, 2.1 | 1.2, 1.1, 1.5 | 186 |

We meant to use 5 million rows. With 9 cores for the nodes, the live load left the governor at its floor, and we stopped that night unfinished.

| Block, KiB | 8 | 16 | **32** | 64 | 128 | 1,024 |
|---|---|---|---|---|---|---|
| Compression ratio | 2.80 | 2.92 | **2.99** | 3.03 | 3.07 | 3.17 |

zstd's default level compressed no better up to 128 KiB, and was a quarter slower.

`TestEveryInstantMatchesTheModel` reads instants of a real range in any order, and allows no retry, since one would hide a mistake.

## Finding the changes

| Way | Outcome |
|---|---|
| Equal totals | Rejected. A sum of CRC-32s can be kept the same on purpose. |
| Survey: scan without rendering, and look for newer versions and for keys that have come or gone | Kept, for when the log has been lost, or names too many keys. |
| History: the buckets that the earlier pin sees and the later does not | Used at first, and dropped. It names no inserts, and goes with the earlier pin. So nearly every piece of a staggered night was surveyed, which was half of the worker's time. |
| The newest timestamp as a property of Pebble's blocks | Not tried. It says nothing of deletes, or of the memtable, where recent writes are. |
| **A log of the keys written between pins**, in memory | Kept (`e338ad1`). A partner that fell far behind found it gone, surveyed, and fell further, so it now lasts three times as long (`729987d`). |

The first plan was to survey in both directions. That is wrong when the cached rendering is the *later* one: every version at
the earlier instant passes the test, even one that was replaced in between. So a later rendering is used only while the log has both instants.

Looking up the written keys was then the largest cost on five processes. It scanned for each, which reads a block at every level of the store.
Asking only down to the newest level that has the key took it from 3.1% of the nodes' cores to 1.7%, in one profile of each (`e0e42a2`).

## On 16 machines

Four cores each, 50 million rows, 37,500 row writes a second and 40 staggered instants. One run each, against a target of 60 s.

| | Longest wait | |
|---|---|---|
| `7e06bab` | Stopped at over 450 s | Changes were found by survey, and the worker was starved. |
| `e338ad1` | Stopped at over 220 s | One replica had 151 renderings queued. |
| `5cdaf2c`: a busy node does the work itself, and a home asks the replica that it least awaits | 116 s; median 89 | A copy took 4.5 GB on the wire and 29 s of CPU, against 10 s in a rush. |

The governor's share set that pace. The changes in the next two sections came later, and were measured only on one machine.

## Traffic between nodes

With the governor at its floor, a byte to a peer costs as much as a byte to a partner. In a staggered night at `0b806ea`, peers were sent 42% as much as partners.

| Cause | Change (`9132c13` and the commit before it) |
|---|---|
| A piece's index, a seventh of its compressed size, went to a replica for every instant. | A replica on another node lists the changed rows, and the home places them. |
| When a home lagged, `pull` asked a second node, which borrowed the piece from that home. That helps forty partners on one instant. For one, it spares the home nothing. | If no other export shares the instant, the second node keeps renderings of its own. So a piece may be rendered twice. |
| A dropped link broke every request in the window, and those with no bytes yet went to any other node, which borrowed. | The client asks the same node once more. |

| Five processes, 2 million rows, one run each | Between nodes, GB | Rendered, GB | Longest wait |
|---|---|---|---|
| The first change | 3.6 | 1.1 | 55 s |
| And the second | 2.1 | 1.8 | 13 s |
| And the third | 1.1 | 1.9 | 40 s |

The bytes repeat from run to run. The waits follow the governor, which on that shared machine was often at its floor: no later run came near 13 s.

## Sending

Server CPU for one copy of 1.28 GB that is already rendered, with no live load.

| Change | Before | After | Kept |
|---|---|---|---|
| Plain clients share the last 1,024 decompressed frames | 4.1 s | 1.7 s; 85% of bytes were shared among 40 | yes |
| Writes of 512 KiB, not 128, compressed | 0.48 s | 0.46 s | no: four times the memory for each client |
| The same, plain | 1.7 s | 2.6 s | no |

Before that, each frame was a write of its own. The last 48 MiB of pieces also stay in memory, because reading and checking the file
was a fifth of the cost of a compressed copy.

The worker still read, checked and copied each piece for each partner, which was three fifths of its sending. We had ruled `sendfile` out, since it skips that check.
But a client that takes patches checks each piece anyway, and asks again without patches if it is wrong. So that client gets the file's own bytes, if they
were written or checked in the last 30 s. A frame's header became a skippable zstd frame for this, which adds 0.2% to the wire. TLS and other clients go the old way.

| A rush on one node of 4 cores, under a profiler, one run each | Seconds | CPU s a copy |
|---|---|---|
| `0b806ea` | 14.4 | 0.89 |
| With `sendfile` | 13.8 | 0.72 |
| And a zstd encoder for each processor, where all had taken turns with each | 11.4 | 0.60 |

A benchmark of the encoders alone showed no difference, probably because in a tight loop each thread gets its own one back. The client takes about 2 s a copy, and was not tuned.

## What failed

- **Rendering ahead on a single node.** One rush took 10.5 s with it and 11.4 without. The next took 12.4 with it, and 10.1 and 9.2 without.
- **Blaming the index's layout.** Walking an index in place, and not listing its rows first, left a benchmark at 8 ns a row, though that now includes comparing and totalling them.
- **Pacing each small step.** Surveying a block takes far less time than waiting for a turn, and the scan slot is held meanwhile.
  Forty instants used 0.7 of the 2 cores that they were allowed. Small steps now run up a tab.
- **Emptying the cache with the last export.** In a staggered night of quick exports, two thirds of the bytes were rendered
  afresh. The likely cause is that one export often ended before the next began, so renderings now linger for 3 s.
- **Counting on the older pin.** With 40 instants, about a quarter of the bytes were surveyed although nothing was inserted.
  The likely cause is that the partner ahead confirms its progress, which releases that section's history.

## The client's window

Four consecutive pieces lie in one range, so only its replicas rendered. The window therefore grows, at first up to four pieces for each node, and now [up to eight](scale.md#on-64-machines), 256, or 512 MiB.
At first it shrank when a piece took over a second to begin, which we took for a queue. But paced nodes always have one. On 64 machines that rule
shrank the window to 4, and each partner got 45 MB/s. It now grows while pieces take under 2 s and shrinks while they take over 4, whatever the cause (`3d0aa64`).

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

## Where patches bought no time

Three processes on a machine of their own, a million rows, and 40 instants in 15 s, alternating. At `df9f545` a copy took 1.5, 1.7 and 2.3 s of CPU, against 2.9, 3.3 and 3.2 at `3e5e7b0`.
But the longest wait was 45, 39 and 43 s, against 39, 39 and 38. Each node sent about its least share, so the 8% more on the wire probably decided it.
Reads were at 2.2 to 2.6 times in the worst 5 s, except in the last run with patches. That had 7.3, and a write p99 of 477 ms, which we did not trace.

## The rules at cluster version 6

To make the same piece for another instant,
a replica looks up the keys that were written between the two instants, or scans the piece if it no longer knows them. The home appends those changes to the piece's file.
The Go client gets them as [patches](../docs/http.md#cheaper-ways-to-fetch-a-piece), and any other client as whole blocks. Columns are rendered and cached separately from text. A node decodes each block of columns that it renders, and sends text in place of one that fails.
