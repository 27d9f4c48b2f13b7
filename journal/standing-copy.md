# A standing copy for slices

## The problem

All of the export nodes' work began at the instant. No slice had its size until every home had scanned, checked and [sorted](sorting-first.md) its share of the table, and each slice then made the text of its own rows once more only to measure it.
In 0.5, 188 slices cost 14.6 CPU seconds for each GB of NDJSON: 36% in rendering, 25% in filtering and measuring, and 20% in scanning, checking and sorting.
Whatever starts at the instant must scan, at 1.7, and pack and check, at about 6. DuckDB takes 9.4 to write the same slices as Parquet. So a large gain needs work that is done beforehand.

## The options

A prototype without a cluster served 188 slices of 8 GB on ten cores.

| Design | CPU seconds a GB | All sized | MB on the wire a GB | |
|---|--:|--:|--:|---|
| 0.5 | 14.6 | Over 5 s | 162 | |
| One pass at the instant | 8.2 | 7.0 s | 180 | Every slice still waits for the whole table. |
| A copy that is sent as stored, with a tenth changed, found by a scan | 3.2 | 2.7 s | 205 | It shows old versions and where ranges end, and needs a new client. |
| The same, with a log of the changes | 1.6 | 1.3 s | 205 | Likewise. |
| A copy and a log, folded into new pieces | 5.9 | 0.37 s | 158 | Exports stay as they are. |

We built the last in two steps. The first (`7505a131`) found the changes by a scan, and the second (`df9a80d2`) finds them in a log.

### Finding the changes

| Way | Cost at the instant | Cost before it | |
|---|---|---|---|
| A scan beside the file's versions | 1.9 to 2.5 CPU seconds for each GB of the table | None | Built first. It now stands in for a log that is lost. |
| A log of keys | A lookup costs about ten scanned rows, so as much as the scan at a tenth changed | A few bytes a write | Not built. |
| History, from a pin that the copy holds | Lookups again, since history has the old versions and not the new | A pin at all hours | Not built. It has no record of inserts either, and only voters keep pins, so they would pay for it. |
| **A log of rows** | 0.2 to 0.25 for each GB of the table, with 3% changed | About 1 µs a write, and 8 for rows of 4 KB | Kept. |

### Rows or columns

Both are built, and share the directory, the index and the reader. These are from `BenchmarkUpkeep`, for one file of 48 MB with 188 tenants, on a machine with a load of 60 to 100, so only the ratios mean much.

| Shape | Size as a share of the text: rows, columns | Seconds a GB to read: rows, columns | To build, without the scan |
|---|--:|--:|--:|
| Ledger | 0.87, 0.43 | 0.2, 2.6 | 7, 22 |
| `tickets` | 0.71, 0.31 | 0.1, 3.3 | 9, 28 |
| `events` | 0.73, 0.37 | 0.1, 2.8 | 10, 30 |
| *`orders`* | 0.69, 0.32 | 0.1, 3.5 | 11, 33 |
| *`features`* | 0.25, 0.15 | 0.0, 3.7 | 9, 33 |
| *`articles`* | 0.98, 0.34 | 0.0, 3.4 | 7, 24 |

The prototype's cells took 0.26, and 1.6 s a GB to read, since each had up to 3 MB. Here a bin has at most 256 KiB, so that a piece reads few rows but its own, and most tenants have far less than that in a file. Each block then repeats its vocabulary, or falls back on zstd.
About 0.19 of the ledger's figures is the index and the ledger. In a small night on real nodes, columns added 3.2 CPU seconds a GB to the slices.

The export nodes' cores limit the settlement night, and their disks do not. **So rows are the default, and a node packs columns only if the text of its copies is more than the room that they may take.**

## The design

An export node keeps a copy of each table whose grants have conditions, sorted by the columns that those test. A file has up to 64 MiB of one range's segments, or 16 with little memory, or [256 with few cores](saturated-tier.md#the-changes), in three parts.

- **The rows** are a sorted batch.
- **The index** is a second sorted batch. For each row it has the key, the tested cells, and the length and checksum in both formats, for each of up to four sets of columns that grants show.
- **The ledger** has each row's key and version in key order, with running sums of their sizes as CSV.

Each file has a *log*. It follows the observer's range from the very view that the file was built of, and gets each write's key, timestamp and row. Up to 64 MiB of a node's logs are in memory, and the rest is spilled, unsynced.
At an instant the home takes each key's last write up to then, and sorts only those rows. The runs of rows between them are *inherited*, for one subtraction each.
The sizes of both kinds must add up to the write path's totals. So the instant's sorted batch has only the changed rows, and two bitmaps that say how they interleave with the inherited ones.
A slice is measured from its stretch of the index and its own changed rows. Its pieces, and so its tokens, come out as they would without the copy.

**A log belongs to the range's state machine, and dies with it.** A restart, a Raft snapshot, a split or a change of columns leaves the file without one, and the range itself says so. Thus no gap has to be detected, and nothing is replicated, synced or recovered.
One operation mends all of those: it begins a new log, and fills that with the differences that a scan finds. The same operation shortens a log that is mostly repeats of hot keys.
An instant that comes first does such a scan itself. If the totals fail, the log goes, and then the file, and the request goes on without them.

**A write never waits for its log.** The log ends if the disk cannot keep up, if it outgrows its file, or once half of the rows have changed.

**An index entry has a stub of its row,** in which all other cells are fillers. The ordinary filter and the ordinary code for keys run on that, so there is no second evaluator of conditions that could disagree with the first.

**Without a file, nothing changes.** Conditions that no grant has, changes, and clusters without export nodes use the sorted batch alone. Building an index on demand would measure each row once for each set of columns, which one small slice could never win back.

### Keeping it up

A log counts the rows that have changed, and the file is built again once they are a quarter. By arithmetic, production's uniform writes reach that every 1.4 hours, and one build of 16 TB on two observers takes about 290,000 CPU seconds, at 9 for each GB with the scan.

| The copy is kept | Cores, in the mean over a day | |
|---|--:|---|
| At all hours | 57, and 0.6 for the logs | For tables without a schedule, since nothing says when their partners come. |
| From three hours before a scheduled night until three after | 10 | For tables with one. It takes no disk for the rest of the day. |
| Never | 0 | For tables whose grants have no conditions. |

One night saves only about 1 core in that mean. So the copy buys shorter waits, and not less CPU, unless a table has many instants a day.

A new file has its instants sorted again, so upkeep waits while the table has a measured export. It does so for three hours at most, since some tables always have one.

A change of columns removes the table's files at once, as does its deletion. The store itself keeps a deleted row until a compaction, which takes longer the larger it is. So a file with a dead row is built again after a minute, and five more for each GB that the node has copies of, up to three hours. That takes under a twentieth of a core, up to 36 GB.
For an unscheduled table of 16 TB with only a hundred writes a second, three hours take about 27 cores, and one hour would take 60.

**The first build hurt the live path.** Three nodes wrote 215 to 300 MB/s to a disk that they shared with the storage nodes, whose syncs went from 1.3 to 3.5 ms, and their writes from 50 to 200. The governor raises its limit until a disk has a queue, which suits a partner who waits, and not upkeep.
In a model, three writers handed a disk 64 KiB at a time, beside one that synced. We kept the fourth line. The model had no governor, so its second line is worse than the product was.

| The writers | MB/s for each | A sync's mean and p99, ms |
|---|--:|--:|
| None | | 0.24, 0.6 |
| Do not wait for the disk | 650 | 4.2, 138 |
| Wait for each step | 200 | 0.37, 0.75 |
| Also rest for twice as long | 72 | 0.35, 0.86 |
| For four times as long | 49 | 0.27, 0.68 |

## The figures

These are three alternating runs of the scan (`3411b207`) and the log (`34636824`) on an idle machine of 32 cores, with all files in memory. The later build has other changes too, to the live path. Three export nodes shared ten cores, and 188 partners on unlimited links took 7.6 GB, of which 3% had changed. Every copy matched the replay.

    tidemark bench --dev 3 --export-nodes 3 --zones 3 --observers 1 --settlement --partners 188 --wan=false --drop-every 0 --skew 0 \
        --writes 20000 --reads 2000 --warmup 3s --baseline 30s --after 1s --slowest-baseline 5s --node-procs 3 \
        --storage-cpus 0-8 --export-cpus 9-18 --load-cpus 19-21 --partner-cpus 22-31

| | The scan | The log | Target |
|---|--:|--:|--:|
| Seconds from the pin until the first slice has its size | 4.0, 3.8, 4.2 | 1.0, 1.7, 1.5 | |
| Until the last has | 10.9, 8.6, 9.7 | **1.7, 2.0, 2.0** | 1 |
| The median wait for a copy | 8.6, 6.7, 8.1 | 3.7, 4.6, 4.2 | |
| The longest | 18.3, 15.3, 17.2 | 10.5, 12.5, 11.6 | |
| The export nodes' CPU seconds a GB, without observing | 17.4, 15.2, 15.7 | **9.8, 11.7, 10.9** | 4.7 |

**Both targets are still missed, by about two times.** These changes were measured together, but one node's profile of the first 9 s tells them apart.

| Change | Gain |
|---|---|
| The log, and the ledger's running sums | Folding took 5.7 to 6.6 CPU seconds, and takes 0.5 to 0.6. |
| Files four times as large, one test for a bin of one tenant, and spare buffers by size | In a small night, filtering and reading went from about 2.1 to 1.7 CPU seconds for 0.76 GB, without the fold. |
| Measuring from an index has the fold's rank | The last slice is sized 0.3 to 0.7 s after the first, where it was 4.8 to 6.9. |
| [Fewer passes over words](render-cost.md#fewer-passes-over-words) | A twentieth to a seventh of rendering. |

The next are single runs of about 0.6 GB, with one export node on two crowded cores, before the running sums. Each pair is the scan and then the log. Slices of so small a table have short pieces, which cost far more to render. The last column leaves out an estimate of observing, which flatters the first line: with it the nights took 14.5 and 10.3 CPU seconds.

| Night | Last size after the pin, s | Median wait, s | CPU seconds a GB |
|---|--:|--:|--:|
| A fifth of the rows changed, which is nearly the stalest | 4.1, 2.0 | 9.2, 3.5 | 15.5, 9.2 |
| Forty partners in 40 s, each with its own instants | | 24.9, 1.2 | 126, 40 |
| *`orders`* | 4.7, 2.5 | 5.2, 3.5 | 29, 27 |
| *`features`* | 6.0, 4.6 | 5.8, 5.1 | 26, 27 |
| *`articles`* | 5.1, 1.5 | 6.1, 3.5 | 29, 24 |

Nothing was tuned on the shapes in italics. They are sized sooner, but their CPU hardly falls.

### The first step

These are three alternating runs on an idle machine of 32 cores, with one observer of each range. Two tables had 4 GB, and took 15,000 row writes a second. Three export nodes shared ten cores, and 188 partners on unlimited links each took a slice of both tables. Every copy matched the replay.

    tidemark bench --dev 3 --export-nodes 3 --zones 3 --settlement --partners 188 --wan=false --drop-every 0 --rows 10000000 \
        --writes 15000 --reads 2000 --warmup 3s --baseline 15s --after 1s --slowest-baseline 5s --node-procs 3 \
        --storage-cpus 0-8 --export-cpus 9-18 --load-cpus 19-21 --partner-cpus 22-31

| Seconds from a partner's request, the snapshot included | Without the copy | With it |
|---|--:|--:|
| The first slice has its size | 5.5, 2.9, 3.9 | 2.1, 2.4, 2.1 |
| The median one has | 6.4, 3.6, 5.4 | 3.0, 3.1, 3.2 |
| The last one has | 7.4, 6.8, 8.4 | 6.1, 5.6, 5.7 |
| The median wait for a copy | 8.4, 4.4, 5.7 | 4.2, 4.0, 4.2 |
| The longest | 13.6, 8.4, 10.4 | 8.6, 8.4, 8.1 |
| The export nodes' CPU seconds in the night, about 1.1 a second of it for observing | 121, 72, 85 | 71, 69, 67 |
| The cache at its peak, GB | 3.7 | 1.0 |
| Files at rest in all nodes, GB | 12 | 16 |

Against the best run without it, the copy gains only about a tenth, and against the median a fifth to two fifths. It takes away most of the spread. **The targets are missed by far:** they are 1 s to size every slice of 8 GB, and 4.7 CPU seconds a GB, where these nights took 15 without the observing.

The copies were only about 20 s old, so these are their best figures. The first build was mostly over before the runs' CPU was read, so its cost was not measured. A file is no help once all of its rows have changed, and then costs a comparison for each row.

A small night on real processes had 600,000 rows, 45 s of uniform writes before the instant, and a zone killed a second after it. All 380 copies were right.

The copy lasts as long as its rows, and is built again whenever they have changed enough. So the bench's gate on files counts it with the stores, and not with the cache, which must return to its earlier size.

One profile of each build, for 1 GB on four busy cores, shows where the CPU went. It was taken before the change to merging below.

| CPU seconds | Without the copy | With it |
|---|--:|--:|
| Scanning, checking and sorting | 3.6 | 1.7, nearly all of it Pebble's iterator |
| Making text only to count it, a part of the next line | 1.4 | 0.2 |
| Reading, filtering and measuring | 4.2 | 3.9 |
| Rendering pieces | 5.9 | 6.1 |
| All, with observing | 18.2 | 15.8 |

## Wrong guesses

- **That an index would remove most of the cost of filtering.** Each slice now opens two files for each batch, and reads the index as well as the rows, which took back most of what measuring had cost.
- **That giving each inherited row its number at the instant was cheap.** Finding the nth bit took 3% of all CPU. A merge needs only to count the bits before each row.
- **That cheaper measuring would size large slices sooner.** They still queued behind the rendering of all smaller ones. Measuring from an index was put four ranks earlier.
  Giving it the very first rank was tried in two pairs of runs, of 1 GB on four busy cores. The last slice was sized after 2.4 and 3.7 s, against 3.4 and 3.1, with longest waits of 4.2 and 6.9 s against 4.3 and 4.6. So it ends the tail, as a share of the night, but gains no partner a copy sooner, and it would let a slice of terabytes hold up every small one.
  With the log, all measuring together costs about as much as the fold that every slice waits for anyway, so it is now ten ranks earlier.
- **That columns would be the better store.** See [above](#rows-or-columns).
- **That passing over a ledger's rows was free.** With varints and a call for each, it took about 100 ns a row, which forty instants each paid again.

## What is left

- **Rendering alone is over the target for CPU,** at 5.3 seconds a GB for the ledger's usual pieces, and 9 to 10 for `tickets` and `events`. Its profile is flat. To get under it, a piece would have to be made from an earlier one whose words are numbered already, and kept for each slice before the instant.
- **Most of the time to size now passes before the first slice has its size.** The fold is about 0.2 s of that on each node. We did not divide the rest among creating 376 exports, listing pieces, the observers' catching up, and reporting.
- **The sorted batches remain.** They hold an instant's changed rows, and all of its rows for changes, for conditions that no grant has, and where there are no export nodes.
- **Whole copies do not use the copy.** A piece of the table has a few rows of each bin, so it would read many times its own size. The scan is about a fifth of their cost. Slices as Parquet do use it.
- **A node that restarts under a pinned instant scans its share,** since its logs are gone, unless the other observer [still has its own](saturated-tier.md#the-changes).

## The rules at cluster version 6

A table has copies for the two sets of columns that most of its grants test. A table without such grants has none, and pays nothing. Rows are packed as columns only if they might not fit otherwise, since that costs CPU.
Files survive a restart, and their logs are then made again by a scan. A file or a log that is lost or damaged costs only time. A file is built again once a quarter of its rows have changed.
Beside live traffic on the same disk, upkeep writes 64 KiB at a time, for a third of the time.
A table that has [schedules](../docs/schedules.md) is built only in the three hours before one is due, and loses its changed files three hours after, or when its slices end. Upkeep waits for up to three hours while a table has a measured export.

A copy is removed within seconds of a change of its table's columns, or of the table's deletion. A file with a deleted or replaced row is built again after a minute, and five more for each GB that the node has copies of, up to three hours. It never keeps such a row for over six.

Each file has an index of each row's length and checksum as the grants show it, and a *log* of the writes since it was built. At an instant the home sorts only the logged rows, and scans nothing. With the file's other rows they must match the write path's totals. A slice is then measured from the index and its own changed rows.
