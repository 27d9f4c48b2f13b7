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

We built the last, but find the changes by a scan. The log is [still to do](#what-is-left).

## The design

An export node keeps a copy of each table whose grants have conditions, sorted by the columns that those test. A file has up to 16 MiB of one range's segments, in three parts.

- **The rows** are a sorted batch, as before.
- **The index** is a second sorted batch. For each row it has the key, the tested cells, and the length and checksum in both formats, for each of up to four sets of columns that grants show.
- **The ledger** has each row's key, version and size as CSV, in key order.

At an instant, the home scans each piece beside the ledger. A row with the same key and version is *inherited*, which costs a comparison. Any other row is checked and sorted as before.
The sizes of both kinds must add up to the write path's totals. So the instant's sorted batch has only the changed rows, and two bitmaps that say how they interleave with the inherited ones.
A slice is measured from its stretch of the index and its own changed rows. Its pieces, and so its tokens, come out as they would without the copy.

**The copy needs no instant.** It is built from a range's current rows, whenever that suits the node. A file may be older or newer than the instant that uses it, or may come from before a restart or a split, since versions decide row by row.
So nothing is replicated, synced or recovered, and there is no new cluster version. A file that is damaged or fails the totals is removed, and the request goes on without it.

**An index entry has a stub of its row,** in which all other cells are fillers. The ordinary filter and the ordinary code for keys run on that, so there is no second evaluator of conditions that could disagree with the first.

**Without a file, nothing changes.** Conditions that no grant has, changes, and clusters without export nodes use the sorted batch alone. Building an index on demand would measure each row once for each set of columns, which one small slice could never win back.

### Keeping it up

A survey compares each file's totals with its segments'. If they differ it reads 32 rows of each segment, and the file is built again once a quarter of its rows seem to have changed.
By arithmetic from the prototype, production's uniform writes reach that every 1.4 hours, which on two observers takes about 35 cores against 8 without copies. Building only before the night takes about 18.
So a table that has schedules is built only in the three hours before one is due. Other tables are kept up at all hours, since nothing says when their partners come.

Nothing is built while the table has a measured export, since a new file would have that instant folded again. A table that always has one therefore loses its copy after six hours, and is then served as in 0.5.

A change of columns removes the table's files at once, as does its deletion. A file that differs from its segments goes when it is six hours old, so that a deleted row does not stay for good in a quiet table.

## The figures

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

A small night on real processes had 600,000 rows, 45 s of uniform writes before the instant, and a zone killed a second after it. All 380 copies were right. The full settlement night, and other shapes of table, have not been run with the copy.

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
- **That cheaper measuring would size large slices sooner.** They still queued behind the rendering of all smaller ones. Measuring from an index is now four ranks earlier.
  Giving it the very first rank was tried in two pairs of runs, of 1 GB on four busy cores. The last slice was sized after 2.4 and 3.7 s, against 3.4 and 3.1, with longest waits of 4.2 and 6.9 s against 4.3 and 4.6. So it ends the tail, as a share of the night, but gains no partner a copy sooner, and it would let a slice of terabytes hold up every small one.

## What is left

- **The scan is the floor for sizing:** 1.6 CPU seconds a GB, or 1.3 s for 8 GB on ten cores. A log of changed keys would not help at a tenth changed, since a lookup costs about what ten scanned rows do. The log must have the rows, as the prototype's did. It would take the place of the scan in `folder.fold`, and the totals would still guard it.
- **The rows are not stored as columns.** That would take 0.26 of the text, where these files take 0.84 of the ledger's. But decoding costs 1.6 for each GB, as much as the scan, and most tenants have only a few dozen rows in a file.
- **Rendering alone is over the target for CPU.** More than half of it is packing strings.
