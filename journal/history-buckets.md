# How history is bucketed

## Problem

Each old version is seen by a run of pins. When they have all ended it must go within seconds, even while a slow partner
holds an older pin. How it is filed decides what a release costs, and how many places a scan must look in.

## Options

- **Oldest and newest pin** (`1d38571`). With P pins a range has up to P²/2 buckets, and a scan visits up to P²/4.
  A bucket is useless all at once, so a release is a range deletion.
- **Newest pin alone** (`de0256d`, removed by `e9b2175`). P buckets, which a scan filters by timestamp. While an older pin
  lives, a release must sweep them, 1,000 versions to a command so that writes can pass.

Both ran in the product, under `BenchmarkHistory` in `internal/rigs/e2e`: one node, 256 MB in 24 ranges, 1.08 writes a row in
transactions of 500, the instants spread over the first 0.2. Then all instants but the oldest end at once, and then that one.
Each pair is *oldest and newest / newest alone*. They are medians of three runs on a very busy machine, not all at the
same time, so CPU figures within about a third are equal. Release times have about 0.2 s of polling in them.

| Row bytes | Skew | Instants | Held MB (both) | CPU µs a write | Oldest export, MB a CPU second | Middle export | Release of the others, s | History files 10 s later, MB | Release of the last, s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 256 | uniform | 0 | | 20 | | | | | |
| 256 | uniform | 1 | 170 | 26 / 23 | 71 / 83 | | | | 0.10 / 0.17 |
| 256 | uniform | 40 | 201 | 27 / 27 | 62 / 69 | 75 / 66 | 0.13 / 0.91 | 82 / 99 | 0.18 / 0.26 |
| 256 | uniform | 160 | 202 | 29 / 29 | 72 / 55 | 72 / 73 | 0.17 / 0.91 | 83 / 100 | 0.21 / 0.16 |
| 256 | Zipf | 0 | | 13 | | | | | |
| 256 | Zipf | 1 | 61 | 13 / 11 | 91 / 88 | | | | 0.17 / 0.20 |
| 256 | Zipf | 40 | 83 | 16 / 14 | 91 / 79 | 83 / 78 | 0.16 / 0.48 | 30 / 42 | 0.18 / 0.16 |
| 256 | Zipf | 160 | 88 | 19 / 17 | 86 / 74 | 76 / 79 | 0.23 / 0.54 | 30 / 45 | 0.11 / 0.11 |
| 1667 | uniform | 0 | | 48 | | | | | |
| 1667 | uniform | 1 | 169 | 62 / 70 | 66 / 70 | | | | 0.06 / 0.26 |
| 1667 | uniform | 40 | 200 | 75 / 70 | 63 / 67 | 81 / 88 | 0.12 / 0.21 | 187 / 190 | 0.16 / 0.21 |
| 1667 | uniform | 160 | 200 | 87 / 92 | 81 / 59 | 61 / 75 | 0.12 / 0.23 | 164 / 190 | 0.11 / 0.11 |
| 1667 | Zipf | 0 | | 31 | | | | | |
| 1667 | Zipf | 1 | 67 | 34 / 34 | 79 / 88 | | | | 0.22 / 0.06 |
| 1667 | Zipf | 40 | 92 | 42 / 43 | 67 / 75 | 113 / 124 | 0.16 / 0.26 | 63 / 87 | 0.12 / 0.22 |
| 1667 | Zipf | 160 | 98 | 61 / 59 | 68 / 75 | 90 / 114 | 0.20 / 0.22 | 63 / 93 | 0.21 / 0.10 |

No write took over 0.1 s during a release, in either. Ten seconds after the last, neither had any history on disk.

## Decision

Oldest and newest pin. Writes and exports cost the same either way, even with 160 instants: an export's time goes into
rendering and compressing, not seeking. The difference is the release. Sweeping 785,000 narrow versions took four times
as long as sweeping 120,000 wide ones, and a production node would have over 100 million. The sweep's own deletions
also made the files grow. And exact buckets name the rows that differ between two instants, which patches use.

![Bytes held over a night](history-buckets.svg)

The night has 40 partners at 40 instants and one slow partner, under 1.08 uniform writes a row (`913e666`). The solid line is
`history_bytes`, for one copy. The dashed line is not measured: it is the writes since the oldest export began. The copies
were right; the latency gates failed, on a machine that other jobs were using.

    tidemark bench --dev 3 --rows 500000 --ranges 32 --writes 5000 --reads 500 --skew 0 --mix transfer=1 \
        --warmup 5s --baseline 5s --start staggered --link-mb 1 --slow 108s --json |
        python3 journal/history-buckets.py > journal/history-buckets.svg

## Wrong guesses

- **That the scan would be the price.** The price was the number of deletions: one for each bucket in each range, so 12,880
  with 160 instants. Keys now begin with the range, and one deletion takes a run of buckets (`43f595d`).
  Buckets from before a split still go one by one; with all of them split, the worst write took 57 ms.
- **That a flush gives the disk back.** Pebble drops only files that lie wholly under a deletion, in a lower level. After 40
  instants an idle store was still at 205 MB ten seconds on, where its rows alone took 125. Now the store compacts such spans itself (`7b2ea42`).
  That replaces the flush 2 s after every deletion, which a night of confirmations would have set off all the time.
- **That free space is enough for the disk guard to go by.** On a 256 MB disk filling at 18 MB/s, writes were refused before the
  ended instants had freed anything. The guard now looks three seconds ahead.
- **That only the number of ranges limits what progress frees.** Four pieces that share a slow link finish together, so
  confirmations lagged by four pieces: 0.45 of a 51 MB table was held, against 0.30 with one piece at a time.

[A later entry](freeing-files.md) puts the bucket first again while a range has few pins.

## More sections for small tables

A steady `pull` held 0.23 to 0.30 of a 256 MB table (18 to 26 ranges), and 0.30 to 0.45 of a 51 MB one (7 ranges). Small tables now
split at half the size (`db3183f`), and a rate-limited `pull` keeps one piece in flight. One run of each then held 0.26 and 0.27.

## Holding or releasing?

On eight busy CPUs, read p99 with 40 instants was 1.40 times that without (1.27 to 1.63, six pairs), and we suspected the larger store.
Looking at each window on a quieter machine showed otherwise: it was level while the instants were held, and 1.6 times while they were
released. The likely cause is the range deletions in the memtable, which every read must look through until the flush. That is not confirmed.

This command was run three times (recorded in `d40b007`), on a 32-core AMD EPYC guest with nothing else in it. The table takes more than one write for each row while the instants are held.

    tidemark bench --dev 3 --rows 170000 --skew 0 --writes 6000 --reads 6000 --warmup 5s --baseline 15s \
        --start staggered --spread 9s --hold 26s --no-download

| Against the same load with no pins | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| CPU of the nodes | 1.3 | 0.88 | 1.04 | 1.08 |
| Read p99 while all are held, worst 5 s | 1.1 | 0.75 | **1.19** | **1.18** |
| Read p99 while they are released, worst 5 s | | 0.76 | 1.37 | 1.37 |
| Read p99 from the first pin to the last release | | 0.76 | 1.12 | 1.16 |

In run 1 a busy host doubled the baseline, so its ratios mean little.
Holding costs reads little; releasing 40 instants in 9 s costs them more, through compactions. [A later change](compaction-order.md) slowed those compactions, and these runs were not repeated after it.

## Figures against their targets

These runs are from before [buckets had files of their own](bugs/cleanup-out-of-order.md#files-that-hold-one-bucket). They ran on a 32-core AMD EPYC KVM guest that other jobs shared, with all data in memory.

| What | Target | Measured | Method |
|---|---|---|---|
| Kept after the oldest, the newest or a middle export ends | Within 10% of the need | Exactly the need | `TestHistory`, against a model |
| 40 requests within a second | Few instants, 2 s each | 1 or 2 instants, 1.4 s at most | `bench --dev 5 --rows 1000000 --writes 5000 --reads 2000 --no-download --hold 2s`, three runs |
| `history_bytes` after a release | 10 s | Under 0.3 s, for 1 to 160 instants; 1.4 s at most under live load | `BenchmarkHistory`, 60 releases; the steady partner's runs, below |
| Files of history 10 s after the last release | | 0, from up to 180 MB | `BenchmarkHistory` |
| The disk that a row takes in history, against what it takes in the table | No more | 123 to 127 bytes against 126; for wide rows 1,579 to 1,582 against 1,578 | `BenchmarkHistoryOnDisk` |
| Scans for two partners of one snapshot, the second after the first has ended | 1 | 1 | `BenchmarkOneInstant` |
| One fast partner's 400 MB, with a cache of 1 GiB and of 32 MiB | Little cache | 1.7 and 1.3 s | `BenchmarkOneInstant` |
| Lists of 1.7 million pieces at 40 instants, and the cache's full index | 500 MB | 245 and 222 MB | `layout.BenchmarkFortyInstants`, `cache.BenchmarkPrune` |
| Pruning holds the cache's lock | 1 ms | 0.06 ms; 0.23 ms at p99.9; 2 ms at worst on an overloaded machine | `cache.BenchmarkPrune` |
| `du` of the store: no instants; 40 held; 10 s after | | 125, 214 and 153 MB. The rest is overwritten rows that await compaction. | `BenchmarkHistory`, with rows of 256 bytes and uniform keys |
| Slowest write during a release | No stall | 57 ms | `BenchmarkHistory` |

    go test ./internal/rigs/e2e -run '^$' -bench History -benchtime 1x -timeout 1h

[A steady partner](../docs/storage.md#what-a-steady-partner-holds) held this much:

| Table | Ranges | Writes a row | Peak `held_bytes`, of the table |
|---|--:|--:|--:|
| 51 MB, with `--split-bytes 2097152` | 35 | 1.08 | 0.23 |
| 128 MB, the bench's slow partner | 32 | 1.08 | 0.23 |
| 256 MB | 27 | 1.14 | 0.26 |
| 51 MB | 12 | 1.11 | 0.27 |

## Releases in 0.4

An idle store with 5.3 GB of history from two instants frees a third of it in 2.5 s when one ends, and the rest in 3.5 s when the other does. Its compactions read 372 and 175 MB.
About 1.2 s of each time is a fixed wait. What grows with the bytes is the kernel's unlinking: 0.1 s for each GB, or 0.3 s if the files are in the page cache.

In the next table, 40 instants are taken over a whole night, and 30 of them, chosen at random, end at once. The store's files and levels are a 32nd of their usual size. These are single runs.

| Writes for each row | History | Freed | Read by compactions | Time |
|--:|--:|--:|--:|--:|
| 1.08 | 1.8 GB | 292 MB | 120 MB | 1.8 s |
| 10 | 1.5 GB | 618 MB | 36 MB | 2.5 s |

    go test ./internal/storage/store -run '^$' -bench 'Release/bucket-first|ReleaseOfForty' -benchtime 1x

## What a steady partner holds

Suppose that the table takes 1.08 uniformly spread writes for each row while a partner downloads it at a steady rate. If each row were released as soon as it was downloaded, the partner would hold 0.21 of the table's size at peak.
A store that kept every version since the instant would hold 1.08 times the table. The target is 0.25. Release is by whole sections, which adds up to 0.4 times the largest range's share
of the table, so **a table of under about 30 ranges can miss the target**. A lower `--split-bytes` gives such a table more ranges.

The [measured](#figures-against-their-targets) peak was 0.23 with 32 ranges, and 0.27 with 12. The method is `pull --limit-rate` beside `bench --partners 0 --skew 0 --ranges 1`, on three nodes.

## The figures in brief

These come from a 32-core AMD EPYC KVM guest that other jobs shared, with all data in memory, so the times are rough. [An earlier section](#figures-against-their-targets) has the commands and more runs.

- A whole version of a wide row takes about as much disk in history as in the table. A narrow one takes up to a quarter more, since it is compressed by itself.
- An idle store with 5.3 GB of history from two instants frees a third of it in 2.5 s when one ends, and the rest in 3.5 s when the other does. What grows with the bytes is the kernel's unlinking, at 0.1 to 0.3 s for each GB.
- Holding 40 instants costs reads little. In transactions of 500 rows, it raises the CPU for a write 1.3 times for 256-byte rows, and 1.6 times for 1,667-byte rows.
