# History that holds only the cells that changed

## Problem

A ledger adds to one number of a row of 1,667 bytes, and under a pin each replica copied that whole row to history. In production's night, one instant that is held whole
sees 0.66 of the rows change, which came to 152 GB on each storage node. In a model of the store, a pin added 19.8 KB of writing to each row write, since those copies were compacted too.
With undo records it added 1.2 KB. A prototype that shared only a row's last bytes showed the gain on a cluster, and left out columns, erasure, splits, budgets and mending.

Two properties had to stay. A release deletes whole buckets, in whatever order instants end. And a write reads only the current row, never history.

## Options

| Option | What an old row is made of | Why not |
|---|---|---|
| A difference from the next version | A chain of records | Every write under a pin must be kept, so a hot row grows without bound, and no record can go before all older instants have ended. |
| A difference from the row at the next pin | One record for each later pin | Ending an instant in the middle would have to merge its records into its neighbour's. |
| Read the pin's record at each write, and add the new cells | One record, and the current row | It costs a second random read for each write, and overwrites history. |
| The shared tail, as in the prototype | One record and a tail | It gains only if the changing columns come first. A column that is added later comes last. |
| A timestamp for each cell | One record for each cell | It adds 8 bytes to every cell of every row, and a key to every cell in history. |
| A fixed rule, such as "texts are cold" | Two records | A table of 240 numbers gains nothing, and one changing status copies every text. |
| **A set of hot cells in the row** | Up to five records, and usually one | |

None of the others was built, so they have no figures.

## Decision

A row that is written under a pin gets a *link*: the set of its hot cells, and the timestamp since which all its other cells have stayed the same. That is 11 bytes for up to eight columns.

- A replaced version is filed in its usual bucket as an *undo record*, which has only the hot cells.
- A write that first changes a cold cell files that cell's old value, once, in the bucket of all the pins since that timestamp. The cell is then hot.
- A write that deletes the row, or leaves under half of it cold, or under 128 bytes, files all the cold cells that are left, and ends the link. So does a fourth write that warms new cells.
- A write that finds no pin between the link's timestamp and its own row's begins afresh. So the set cools as pins end, and a row that is written under no pin has no link.

So each cell that an instant sees is in just one place: its undo record, a record of cold cells, or the current row. Narrow rows and whole new rows are filed as before.
The pin's command asks for all this, from cluster version 6, so an old log replays as it did. A range begins at its first pin after the upgrade, for its earlier pins too.

**Layers.** One row can need several records for the same pins. A suffix on the key was the first idea. But a bound such as a key's successor would then fall between a row and its own records,
and everything that takes a row's key from a record's would have to know the table. So each further record goes to a bucket of its own, whose name has a *layer* from 1 to 4. The store, its sweeps and Raft snapshots did not change.
The count cannot begin again at each new pin, which we first believed: when that pin ends, the earlier bucket is written to again.

**A scan checks what it joins.** The places in the records must be just the hot set of the row, or of the last record, and the link must be as old as the version. A missing or stale record so fails the read, and gives no row.
A checksum of the whole row in each undo record would be stronger, but an erasure rightly changes the result. Exports still check each piece against its totals.

**Erasure needed no rule.** Conversion already waits until no pin has totals from before the drop. So it changes only cells that no instant shows, and it keeps the link.
A row that ends early has empty cells, which differ from nulls. Otherwise an old version could come out longer than its instant's columns, which readers refuse.

**`held_bytes` keeps its meaning,** which is the NDJSON of whole versions. Budgets that were set by it act when they did. A bucket also counts the length of its partial records, and the NDJSON that those stand for.
A node that is short of disk weighs instants and observers by that, and an audit misses any record by it. A split shares out the NDJSON in proportion to those lengths, and keeps the sum.
We first put each version's NDJSON in its record. A mending that skips conversions could not have made that number again.

**Mending must get the link right too.** A guess at an older version, brought forward through a put, has the right row and timestamp and the wrong link, so a segment's sum of versions now covers links.
A row that is made again from the log has a known link only if its earlier version was known, and no pin has ended since. Otherwise it stays in doubt, unless it is narrow or no pin is older than it.
A recovered range has no pins, so the links in its rows have no effect.

## What it gains alone

    go test ./internal/rigs/e2e -run XXX -bench OldInstant -benchtime 1x

One node holds an instant through 1.08 uniform writes a row, of 240,000 wide rows or 600,000 narrow ones. The default mix is the bench's: nine adds for each insert or delete. The other replaces whole rows.
These are three alternating pairs of `19c252c3` and `6819eee6`, before patches and runs. They had four cores of a machine that was heavily overloaded, so **only the bytes are precise**.

| Row bytes, mix | Bytes of history files for each write, before | After | CPU µs for each write, before | After |
|---|--:|--:|--:|--:|
| 1,667, default | 935, 936, 937 | **51, 47, 47** | 49, 48, 45 | 44, 43, 58 |
| 1,667, whole rows | 953, 953, 953 | 953, 954, 954 | 76, 62, 74 | 68, 69, 61 |
| 240, default | 66, 65, 65 | 65, 65, 65 | 38, 23, 29 | 29, 31, 28 |
| 240, whole rows | 66, 66, 66 | 66, 66, 66 | 29, 22, 20 | 26, 32, 20 |

| Row bytes, mix | Seconds to export the old instant, before | After | Its CPU seconds, before | After | CPU seconds for the changes since, before | After |
|---|--:|--:|--:|--:|--:|--:|
| 1,667, default | 3.7, 1.7, 2.1 | 2.0, 2.5, 3.1 | 4.6, 2.9, 3.0 | 3.5, 4.0, 4.1 | 5.6, 4.0, 6.2 | 5.6, 6.6, 6.4 |
| 1,667, whole rows | 1.9, 1.7, 4.1 | 2.2, 1.9, 2.0 | 4.9, 3.2, 3.7 | 4.2, 4.4, 3.2 | 6.2, 4.3, 5.8 | 5.3, 6.1, 4.4 |
| 240, default | 1.2, 0.5, 1.0 | 1.1, 0.6, 0.7 | 1.4, 1.2, 1.6 | 1.7, 1.7, 1.3 | 2.1, 2.0, 2.0 | 2.2, 2.7, 2.4 |
| 240, whole rows | 0.6, 0.5, 1.7 | 1.5, 1.3, 0.4 | 1.8, 1.5, 1.3 | 1.8, 1.7, 1.2 | 2.9, 2.1, 2.0 | 2.8, 2.7, 1.8 |

The times differ by half between equal runs, so they show neither a gain nor a loss. The changes of narrow rows in the default mix were slower in all three pairs, by 6% to 37%, which a quiet machine should check.
An undo record for one balance takes 16 bytes of the files, where its row takes 1,579. The rest of the 47 bytes are the rows that were deleted or replaced.

A throwaway test in one process, with undo records asked for or not in turn, was steadier. Scanning an instant of wide rows, two thirds of them added to, took 2.7 and 2.9 µs a row against 4.0 and 4.6, and narrow rows were level.
Finding that a wide row is wholly new takes 0.22 µs. That test first showed 2.3 µs more for such a put, which went away when the order of its turns was varied.
Nothing here was read from a cold disk, where the changes between two instants may cost more, since each replaced version needs its current row.

### Production's night

This is arithmetic. A storage node has 141 million rows in 230 GB, and one instant is held whole through 1.08 uniform writes a row. The target is 20 GB.

| Writes | Reckoning | History |
|---|---|--:|
| Any, before | 0.66 × 230 GB | 152 GB |
| Only adds | 0.66 × 141 million × 16 bytes | 1.5 GB |
| The bench's default mix | 1.08 × 141 million × 47 to 51 bytes | **7 to 8 GB** |
| One in twenty replaces or deletes any row | 1.5 GB + (1 − e<sup>−0.054</sup>) × 230 GB | 14 GB |
| All replace whole rows | As before | 152 GB |

The links add 1 GB to the rows. So the target is met while under about 7% of the writes replace or delete whole rows, and is missed beyond that.

## What it costs

- A row that an instant needs is now read from the table as well. So a bad block in a current row also hides its old versions on that replica, and a scan no longer skips a segment whose rows have all been added to.
- A table that has both adds and whole new rows has up to twice as many buckets, and one whose writes change many different columns up to five times. A bucket takes 64 bytes of memory, and took 40.
- While pins always overlap, the hot set of a busy row only grows, until it ends the link. Each of its versions then has all the hot cells, which are under half of the row.
- A wide row that no replica can read, and that is replaced under a pin, is no longer mended from the log until the pins before that write have ended.
- A range that has been mended without an idle link can no longer prove guesses in that segment.

## Evidence

- `ranges.TestEveryInstantIsRightAfterEveryShortLog` tries every log of six commands on one row. `TestEveryInstantIsRightAfterRandomLogsOfWideRows` adds updates, prepared writes, splits, changes of columns, erasure, Raft snapshots, the upgrade, and a restart after each command.
  Both compare scans, lookups and changes with a table that keeps every version, after every command. They also require that no record is written twice, and that an instant has no more bytes of a row than the row had.
  The second [found an older bug](bugs/audit-refuses-right-bucket.md) on its first run.
- `TestATraceIsRightAfterRandomLogsOfWideRows` compares each record that a mending makes with a sound replica's.
- We broke the code in 14 ways. The tests caught 11 at once. The quick seeds missed an erasure that drops the link, a set that never cools, and the cutting of an unready pin's segment, so each now has a test of its own.
- `sim.TestWideRows`, `whole.TestInstantsOfWideRowsAreRightThroughFaults`, `whole.TestInstantsOfWideRowsAreMendedFromSeveralReplicas` and `e2e.TestInstantsOfWideRowsAreHeldAcrossARollingUpgrade` run it through faults, and the upgrade from 0.5.
  The first also decodes every record by itself, and requires just the versions that the pins see, with no cell that is wrong, filed twice or not needed. It catches cold cells that are filed for too many pins.

The tests of disk budgets used to fill history by adding to rows, which no longer fills it. They now replace as many rows, with the same limits.

## The rules at cluster version 6

If a write changes only a few cells of a wide row, history takes just those, and the instant reads the others from the current row. A later write files any other cell before it changes that.
A version is kept whole if the write changes over half of its bytes, or leaves fewer than 128.
