# Changed cells

## The problem

At real size a partner's wait is the bytes on its link, and a whole copy is as small as the best compressors make it. [Comparing whole rows](second-night.md) with the last night's copy gained nothing,
since a day's writes touch 99% of the rows, though only in a few cells. On 200,000 accounts of 592 bytes, a whole copy took 17.7 MB and `--base` 17.8. Pulling the three hot columns apart from the others took 3.1 MB,
and a model of the changed cells alone 2.7. With one member of a JSON value changed in every row too, pulling columns apart gained nothing, and the model took 3.0 MB. One added column made a CSV base useless.

The aim was 20% of a whole copy's bytes, both ways, and a quarter of its wait; 35% with the member; and 15% and 17% where the cluster has held the earlier instant.
A whole row is 88 bytes on the wire and its changes about 11, so the comparing may cost about 5 bytes a row, and cannot be a hash for each cell.

## The options

Only the last was built. The others were rejected by arithmetic.

| Way | Outcome |
|---|---|
| A hash of each cell | Twelve cells at 2 or 3 bytes are a third of the row, and the members would double that. |
| The old comparison, once for each group of columns | 17.5% by hand, but somebody has to name the groups, the key goes twice, and a JSON value is all or nothing. |
| Send the keys, and align by those | Nearly free for dense integers, and 16 bytes a row for random UUIDs. |
| Some whole rows as samples | They would show exactly what has changed, but 24 rows are 1.1% of a piece. A byte for each field of 45 rows is 0.3%. |
| rsync on the text | Every row has a change, so only blocks shorter than a row match. `rsync -z` took 172% of a whole copy. |
| **Samples name the hot fields, which are sent unasked. The rest of each row is compared in groups, and repaired by chunks if it differs** | Chosen. |

[The package](../internal/format/delta/delta.go) has the protocol. These are the choices within it.

- **Everything is text.** A cell is found in its line without being parsed, so one engine serves NDJSON, CSV, and whatever can print those, such as Parquet and PostgreSQL.
  The stored rows' definition of a changed cell needs both rows in one place, which here they never are. The two agree, since equal values have equal text. Only the hot values are parsed, on the node, to be packed by type.
- **A member is known by its name's text,** and by how often that has come before, with no path and no parser. Both sides find the same bytes, and the digest catches the rest.
- **The client prices a few strategies** from the samples: which fields are hot, whether to fetch them for every row, and how long groups, hashes and chunks are. A false match costs the whole piece, and is priced so.
  The choice follows from the piece and the base alone, so partners with one base ask the same questions, and the node answers each once.
- **Columns go by name.** A base with other columns is rewritten to the table's first, with nulls, so an added column is just a hot one.
- **The node needs no state,** so a dropped link or a dead node costs one question.

## History

If a named snapshot still holds the base's instant, the node reads both, follows the client's plan by itself with hashes that cost nothing, checks the result, and sends it in place of the samples. So there is one engine, and one format for cells.

An export of the earlier snapshot would have brought the rules for grants with it, but also a delivery that nobody took, a place in the key's limit, and a slice to measure.
Instead the node tells history only to the owner of a whole table's export, who could export that snapshot anyway. **Slices are always compared.** Their earlier rows would have to be filtered from the whole table's,
and whether that was worth it would tell of hidden rows. It costs them about five points of a whole copy.

Holding the snapshot costs [the day's history](history-buckets.md) on the storage nodes, and the export nodes read the earlier instant too, from their cache if it is still there.

## Bytes

These are single runs, both ways at a proxy, as shares of a whole copy. The last seven shapes were made up after the code was written, and nothing was tuned on them.
`xdelta3 -9 -S lzma` and `zstd -9 --long --patch-from` had both files in hand, as only the column "Held" does, so neither could serve a partner whose instant has ended.

| Table, and the day's change | Text | Whole | Compared | Held | xdelta3 | zstd |
|---|--:|--:|--:|--:|--:|--:|
| Accounts: three cells of 99% of the rows | 60 MB | 8.8 MB | **17.4%** | **12.5%** | 31.0% | 42.7% |
| The same, and a member | 60 | 8.8 | **18.4%** | **13.3%** | 35.5% | 77.1% |
| Narrow sessions by random UUID: two cells of 40%, and 5% in and out | 32 | 6.7 | 40.6% | 16.0% | 35.7% | 85.7% |
| 120 floats: the same ten in every row | 33 | 5.4 | 9.7% | 8.5% | 25.2% | 144.5% |
| 120 floats: any 3% of the cells | 33 | 5.4 | 84.4% | 18.1% | 10.9% | 39.1% |
| Go's source files: up to three edits in 80%, pasted from other files | 43 | 9.7 | 14.8% | 6.5% | 0.8% | 2.6% |
| Orders: an event is added to a JSON array in 90% | 35 | 8.7 | 31.2% | 10.5% | 10.4% | 9.7% |
| Profiles: any one of 30 members of every row | 30 | 10.0 | 41.5% | 8.2% | 4.8% | 8.8% |
| Accounts, all made anew | 30 | 4.5 | 87.3% | 87.3% | 166.8% | 151.2% |

In the first row the samples are 0.4 points, the groups' hashes 0.9, the other rows' hashes 0.9, the hot values and repaired rows 11, the new rows 3, and HTTP about 1.
With 50%, 10% and 1% of the accounts touched, the messages alone take 12%, 6.3% and 2.4%. Comparing whole rows had taken 55% and 16% for the first two.

**The worst gap is changes that fall on different cells in every row.** No field is hot then, so each row pays 3 bytes for every chunk's hash, and gets its changed chunks as text, names and all.
Hashes of 12 bits would cut that by about 30%, by arithmetic, if a fourth question fetched the rows that they spoil. Chunks that end at cells and travel by type would cut it further. Neither was built.

## Time

A comparison costs the client about 2 µs a row of 600 bytes, reading the base and checking included, of which a third is copying. It costs the node 5 to 8 CPU seconds a GB, on a machine where rendering took 18 and sending a cached copy 0.2,
since each of the three questions decodes the piece again. A second partner with the same base cost it 0.4.

These are runs of `bench second-night --dev 3 --export-nodes 2` at `211259dd` and its parent, on one machine of 32 cores that ran the nodes and all forty partners. A whole copy took 90.6 MB and 14.6 to 14.7 s each time.

| Night | Bytes, both ways | Aim | Longest wait | Of a whole copy's | The link's own time |
|---|--:|--:|--:|--:|--:|
| Three cells; three runs | **17.0%** | 20% | 4.9, 5.5, 6.7 s | **34%, 38%, 46%** | 2.2 s |
| And a member | **18.6%** | 35% | 10.7 s | 73% | 2.4 s |
| Three cells, held | **12.3%** | 15% | 4.9 s | 33% | 1.8 s |
| And a member, held | **13.1%** | 17% | 5.6 s | 38% | 1.9 s |

**The aim of a quarter of the wait, 3.6 s, is missed.** The wait is not for the link, nor for round trips, since a held night has fewer of both and takes as long. It is for the one machine's cores:
forty partners rebuild and check 24 GB, which at 2 µs a row is 80 CPU seconds, and the nodes render and answer in about 15 more. That is 3 s of all 32 cores, from figures of another machine, and the other 2 s were not traced.
The runs of 6.7 and 10.7 s were those in which the machine waited for its host's cores, for 28 and 63 s in all. One partner, with the replies cached, took the link's own time: 0.68 s for 181 MB, where a whole copy took 4.35.
I suspected the memory that wide windows hold, but a window a quarter as wide made no difference that three runs on a crowded machine could show. Partners on machines of their own have not been measured.

These are single runs of `pull` through a proxy, for 178 MB that the node had cached, with two cells of every row changed. Times are in seconds.

| Link, and round trip | Whole | With the base | Before the window was widened | With a useless base |
|---|--:|--:|--:|--:|
| Loopback | 0.32 | 0.40 | 0.39 | 0.34 |
| 500 Mbit/s, 20 ms | 0.64 | 0.58 | 0.67 | 0.68 |
| 500 Mbit/s, 300 ms | 2.36 | 2.89 | 4.87 | 2.74 |
| 50 Mbit/s, 90 ms | 4.61 | 1.49 | 1.78 | 4.75 |
| The same, dropping every 0.7 s | 8.61 | | 1.94 | 7.68 |
| 50 Mbit/s, 300 ms | 5.75 | 2.95 | 4.57 | 6.34 |
| 10 Mbit/s, 240 ms | 22.3 | 4.15 | | 22.9 |

- **The window** was sized by the bytes in flight, which a comparison has in only one of its three round trips. It now takes three times as many pieces, up to the text that a client can get through meanwhile.
- **The first partner with some base** took 0.7 to 0.8 s on loopback, since the node had to answer. So where nobody named the base, the client [races](../client/race.go) the comparing against the link, and fetches whole pieces while the link wins by half.
  That also covers a thin uplink and busy nodes, from the sixteenth piece on.
- **A table of 1.8 MB was slower with a base on every link,** by two round trips. So one of under 8 MiB comes whole unless `--base` is given. A rule from the measured round trip failed, because that is not known yet at the first piece.
- **Replies** were first kept in 48 MiB of memory, as before, which serves only partners who move through the file together. They now lie in the cache of pieces, and last as those do.
- Finding cells eight bytes at a time, and only as far as the last hot column, took the client's own part from 1.5 to 1.2 µs a row. Reading the base 256 KiB at a time, and checking rows as they are made, saved 8% of the whole. Both are single runs on a busy machine.

## Never much slower than a whole copy

`sync` compared every table of up to 1 GiB, and took [up to five times as long](sync.md#speed) as a whole copy on a quick link. A larger one came nearly whole at 200 Mbit/s.
Except where it says otherwise, this section's runs shared three cores of a crowded machine between one storage node, one export node and the command. The pieces were cached and the replies were not. Its CPU figures are steadier than its times.

**The node's work.** On a million orders as CSV, 56% of it was decoding each piece three times, and 18% finding its rows three times. Much of both was one search for each quote of a JSON value.
A node now [keeps a decoded piece](../internal/export/opened.go) for up to a second between questions, in one of the buffers that it has anyway, and [finds ends](../internal/format/ends/ends.go) eight bytes at a time. The two changes were only measured together, in single runs:

| CPU seconds, for a million orders | Node, before | After | Client, before | After | A whole copy's client |
|---|--:|--:|--:|--:|--:|
| CSV | 8.2 | **3.0** | 3.5 | **2.2** | 2.2, and 2.0 after |
| NDJSON | 5.0 | **2.6** | 2.6 | **2.2** | 1.7 |

**The race** had judged by its first sixteen pieces, which include the start of the window, and allowed 1.5 times a whole copy's time. Now **comparing goes on until it has lost a small part of the time that a whole copy would take.**
That is 7% of the whole and 7% of what has passed, beyond a lead of 1.25. So a long download can outlast a busy minute, and `sync` uses the race from 8 MiB on. Two things failed on the way:

- Replies are so short that the link never seemed busy for 50 ms, so 10 Gbit/s passed for the assumed 10 Mbit/s, and every piece was compared. It is now judged after 128 KiB.
- A third of a small table had entered the window before the race was lost. A piece now asks again once it has its outline.

Holding the download to a whole copy's schedule would need only the link's rate, and was not built. A link that is overrated by a tenth would leave it behind for good, and so fetching whole pieces on a slow link.

These are single runs of `pull` over its earlier copy of the orders, through a proxy. A whole copy has 61.8 MB.

| Link, and round trip | Whole, s | With the race, s | MB |
|---|--:|--:|--:|
| 10 Gbit/s | 1.52 | 1.57 | 60.7 |
| 1 Gbit/s, 10 ms | 1.12 | 1.55 | 54.1 |
| 400 Mbit/s, 20 ms | 2.27 | 2.12 | 54.1 |
| 200 Mbit/s, 20 ms | 2.95 | 2.19 | 2.8 |
| 200 Mbit/s, 150 ms | 4.05 | 3.75 | 2.8 |

A table of a million devices, with a text key and a nested JSON value, was made up afterwards. Two cells of most rows change, and 1% of the rows come and go. These are ranges of two or three alternating runs, in seconds. A whole copy has 36 MB.

| `sync` | Before, with 5.9 MB | After, with 31 to 36 MB | `pull`, whole |
|---|--:|--:|--:|
| CSV, loopback | 3.5 to 5.9 | 0.6 to 1.4 | 0.6 to 1.0 |
| CSV, 200 Mbit/s | 5.7 to 5.9 | 2.0 to 2.2 | 1.8 to 1.9 |
| Parquet, loopback | 6.1 to 8.0 | 3.1 to 3.3 | 2.0 to 2.6 |
| Parquet, 200 Mbit/s | 5.6 to 6.2 | 2.6 to 3.2 | 2.4 to 2.5 |

On these cores 200 Mbit/s is about where the two ways meet: comparing all of the CSV took 1.9 to 2.0 s. I tried letting a short download lose a fifth of its time, up to 0.5 s. It then took 5 to 11 MB, but 2.5 to 2.7 s against a whole copy's 1.7 to 2.1, so I did not keep that.
With 4.5 million devices, which are 1.02 GB of CSV, `pull` at 200 Mbit/s compared throughout. Two runs took 7.2 and 9.1 s with 23 MB, and a whole copy 6.6 and 7.8 s with 162 MB.

**The forty partners gained nothing.** On 32 cores, in alternating runs, the wait was 5.0, 5.1 and 7.1 s before the node's work was cut, and 4.9, 5.3 and 5.5 s after, against the aim of 3.6 s. I had expected the nodes to matter, and they do not.
The partners' process took 76.5 CPU seconds in each run: 19 copying, 3 clearing new memory, and about 7 on checksums and hashes. No other function took over 3. About five sixths of the cores were busy from 1 s to 4.2 s.
The last 0.6 to 0.9 s had them nearly idle, while the last partners finished. So the aim needs far less of the client's CPU, or partners on machines of their own. A base that is mapped and not read would save two of the three copies, and was not built.

Before the release, `c834fbaf` ran that night with two partners on four busy cores, with seeds 61 to 63. A whole copy took 90.7 MB, and one with a base 16.7, 16.7 and 16.9% of that. Its waits of 7.0 to 7.7 s say little on those cores.

## What is left

- A slice is still always compared, for [the reason above](#history).
- A Parquet base is printed as text before it is compared, which costs the client half as much again as a whole copy. On few cores it therefore loses the race at 200 Mbit/s.
- A resumed pull reads its base from the start, as it does its own part file.
- The nodes' signed parts cannot be made from changes, so a folder of them is fetched whole. `sync` writes its own Parquet.
- A client and a node of which only one is of release 0.5 exchange whole pieces. Keeping the old comparison for them would have kept its hash in every index, and the code that picked rows from a block.

## The rules at cluster version 6

Comparing takes three round trips for each piece, uploads a byte or two for each row, and costs the nodes far more CPU than a whole copy, though only once for partners who have the same copy.
So without `--base`, `pull` fetches whole pieces while the link would bring them clearly sooner, and for a table of under 8 MiB. With it, `pull` always compares, and with `--no-base` never. `sync` differs from the first only in that it compares a table of under 8 MiB.
