# Measured exports, and slices on top of them

## The problem

An export was a whole table, because its length, checksum and the piece at each offset came from totals that every write keeps up to date.
A ledger with several tenants could not be shared at all. Slices, Parquet parts, net changes and changed columns have one thing in common: no totals exist for them.

The target is a settlement night. 560 banks each take their own rows of one instant, by a column whose values are spread through the whole table, and they may come minutes apart.
Together they may cost the export nodes three times one whole copy. That leaves little: a piece of 3 MB renders in about 20 ms, so after one scan and one rendering of every row,
about 20 µs remain for each pair of a piece and a slice. A request between nodes costs ten times that.

## Where the size comes from

| Option | Why not |
|---|---|
| Totals for each grant, kept by the write path | Every write would pay for every partner, and a partner could not choose its own conditions. |
| Stream the slice, with no length | No `Range`, no checksum in advance, and no resume at a byte without a scan from the start. |
| Write the slice to a file on an export node | That file would be irreplaceable, or else its loss would restart the download. |
| **Measure it first, and render it again on demand** | Chosen. The measurement follows from the rows alone, so any node can make it, check it, or take it over. |

An export with a *recipe* is `preparing` until one command brings its *measurement*: at most 64 KiB of sections, each with a span and totals.
After that, the code for whole exports serves it unchanged, with the recipe's id in the name of every layout and cached piece.
The node that leads a measurement is chosen by rendezvous hashing, from each node's own view. Two leaders only waste work, so there is no lease and no handover.

A measurement for each of the table's sections would have been simpler, but 16 TB has 60,000 sections, and 560 slices would put 3 GB into the meta group.
So sections are joined in pairs whenever they pass 64 KiB. A slice of under about 1.5 GB has one piece in each. A longer section is listed by measuring it again, from answers that nodes remember.
A measurement is kept only while an active export has it. Keeping it for a snapshot's life would let a partner fill the meta group by varying a condition.

## Where pieces end

The obvious cut is at the table's own pieces, joined until they are long enough. But a list of pieces would then show where the hidden rows lie thick, and how the table is split.
Cutting at multiples of an offset shows nothing, but needs every earlier offset first, and so a second pass.
Instead a row's checksum decides whether a run begins with it, as in content-defined chunking. Sections are measured in parallel, and the pieces depend on the slice's rows alone.
A test exports one slice from two tables with different other rows and ranges, and compares the lists.

## Sharing the work

| Option | Cost for 560 slices |
|---|---|
| Each slice scans the table | 1,120 scans, since each is measured and then rendered. |
| One scan serves all slices that are waiting | Good only if they come together. Partners that come minutes apart each pay a scan. |
| Split the table by value, and render every value's slice in advance | It serves only `=` with all columns, and a column with millions of values would make millions of files. |
| Keep the rows once, with an index for each column | One copy serves all columns, but a slice reads a page of the disk for each row. |
| **A copy of each 16 MiB of the table, sorted by the tested columns** | Chosen. A slice reads a directory and one stretch of each copy, whenever it comes, and for any operator. |

A copy is made beside the section's observer, from a scan that is checked against the write path's totals, and lives in the ordinary cache.
Slices with no such column use a copy in key order, so there is one path. A piece of a slice gathers stored rows from the sections that it spans, and is rendered as any other.

The figures are CPU seconds of two export nodes for each GB of NDJSON, from `BenchmarkSlices`: 4 million rows of 266 bytes, of which the largest bank has a quarter.
All processes shared three cores of a busy machine, so only the ratios within a row mean much.

| Build | Whole | 560 together | 560, four at a time |
|---|--:|--:|--:|
| The first | 7.6 | 31.8 (4.2 times) | 26.5 (3.5) |
| The same, on a busier machine | 9.3 | 51.6 (5.6) | 34.7 (3.7) |
| Counting sort, compression only where it gains a third, and at most 32 requests to a peer | 8.1 | 25.4 (3.1) | 26.1 (3.2) |
| Long runs of one value parted into bins | 11.6 | 37.4 (3.2) | 36.9 (3.2) |
| Each value in bins of its own; 8 million rows | 11.3 | 33.5 (3.0) | 31.0 (2.7) |
| The same with 4 million, and small slices apart | 8.9 | 33.7 (3.8) | 34.5 (3.9) |
| The same build again | 11.3 | 36.8 (3.3) | 33.3 (3.0) |
| With two lines for measuring | 9.6 | 32.8 (3.4) | 30.8 (3.2) |
| The same, on another day | 7.2 | 32.1 (4.5) | 31.3 (4.4) |
| And again | 6.5 | 27.7 (4.2) | 32.5 (5.0) |
| The copies' directories kept in memory, and answers sized in advance | 8.3 | 24.3 (2.9) | 27.5 (3.3) |
| On eight idle cores with 3 million rows: before that change | 7.9 | 28.6 (3.6) | 33.7 (4.3) |
| And after it | 9.4 | 31.5 (3.4) | 32.9 (3.5) |

In the first build, the comparison sort took a tenth of the time, and S2 a twelfth, on rows that hardly compress. A thousand requests at once overran the pool of idle connections, and spent another twelfth on handshakes.
These three were changed together, so those shares are from the profile, and not from separate runs.

The last change did not touch whole copies, so their spread shows the noise. What it removed was about a twelfth of the profile, and that is the best figure for its gain.
Before it, a node spent 29% on rendering, 12% on scanning and sorting, 14% on sifting and measuring, 9% on opening and reading copies, and 24% outside all of these, most of it on requests between nodes.

**A wrong guess.** Slices read 4.2 times the sorted bytes, where twice is the least. I blamed the largest slices, which read all their rows of a copy for each piece. Parting their bins gave only 3.9.
Most of the rest was the 450 smallest banks, each of which read a bin of a thousandth of the rows to find a ten-thousandth. Now each value has its own bin, unless there are over 2,048.

## Small slices behind large ones

[One rule](settlement-speed.md) has since replaced the lanes, slots and lines of this section. That entry also has the later work on the first four points under "What is left".

Reading sorted batches had separate lanes for small and large reads from the start, and I took that to be enough. But with twelve large slices downloading, on nodes limited to 512 MiB,
a small one took 1.6 to 5.7 s, against 0.08 s alone. It waited for a buffer behind the hundreds of pieces that the others had asked for, and then for a slot to render in.
With buffers and slots of its own it takes 0.4 to 1.4 s, on cores that the large ones keep full. In the same rig, 560 slices came right through a killed and a paused export node, within 16 s and 415 MB a node.

Preparing had the same fault one step earlier: all measurements shared one line for their requests, so a small slice took 10 to 20 s behind 64 large ones, against 0.03 s alone.
Each answer now says whether it was slow work, and that chooses the line for the next request. The same slice takes 0.1 to 0.3 s.

`BenchmarkSmallSlices` repeats this on real processes, with 2 million rows. A bank of 270 rows came as one piece, in 0.13 s alone, and in 0.3 to 0.8 s behind six large slices.

## Six hundred partners

`BenchmarkSixHundredPartners` has 600 keys hold slices of two tables at once, with the default settings. None was refused, and all 1,200 copies were right, also when the meta leader and an export node were killed meanwhile.
Its profile showed two costs on the meta leader that grew with the partners. Admission copied its forecast once for each active export, for each new one, which was 18% of that node's time.
And each creation of an export, and each look at one, surveyed every range to find that export's figures, which was 9% with only a few ranges. Without the two, the 600 requests took 1.1 and 1.8 s on three cores, against 1.3 and 5.0 s.

## What is left

- When an export node is lost, its sections' rows come from the voters, [at a repair's rate](settlement-night.md#what-the-full-night-waits-for): once for the sorted batches, and again for whole copies. Every slice needs every section, so all of them wait.
  At their governors' pace, with a zone of three cut off for 20 s under live load, 188 slices of a table of 160 MB took 33 and 37 s. A second observer, or one fetch for both uses, would shorten that.
- Each creation and end of an export has the whole catalog encoded and decoded again. With 1,200 exports that is about an eighth of what the nodes spend on them.
- A slice asks for each section in a request of its own. One request for all of a node's sections would save about a tenth on small tables.
- The target is missed: the last runs gave 2.9 to 3.5 times, on a noisy machine and small tables, and a cheaper whole copy would raise that. The floor of this design is about 2.2 times: the scan with its check, the text for the measurement, and the rendering. Keeping the measurement's text would save a fifth, at the price of small frames.
- Partners that test different sets of columns each make their own copies. A grant on `bank` that a partner narrows by `kind` could use the copy for `bank`.
- A small slice whose copies have been lost must scan its whole span before its first byte, and its client gets 503 meanwhile.
- Admission forecasts an export by its size, so it counts a slice only once that is measured.

## Adding another kind of recipe

`meta.Recipe` gains a field, which goes into its id. `supply.Recipe` says which table the rows make and which sections they come from, and `derive` yields a section's rows in key order.
Net changes would yield them from two instants, and changed columns by converting stored rows. Measuring, failover, pieces, resuming and release then need no change.
A compressed file or Parquet parts have a length that is not a sum over rows, so they need [a second step](parts.md).

## The rules at cluster version 6

One export node leads the measuring, or a storage node if there is none. Every node would get the same result, so another can simply take over.
The home of each of the table's sections scans it, checks it against the write path's totals, and caches it sorted by the columns that the recipe tests. It sorts its next sections unasked. Each slice then reads only its own stretch of those rows.
A slice's piece is rendered from rows that those homes send, or beside them if one section has all, and is checked against the measurement. Such a piece is never patched.

For [changes](../docs/changes.md), the sorted rows are the versions that only one of the two instants sees. The history has the old ones, and their keys lead to the new, so most pieces need no scan.
They are checked against the totals of both instants, or around a change of columns, only against their counts of rows.

A slice's sections and pieces end where a hash of a row says so, and so show nothing of other rows.
