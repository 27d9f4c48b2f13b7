# Changing columns

## The problem

To add a column, an operator had to stop the writes and copy the table under another name: for 5 TB, a reload and twice the disk.
Three things stood in the way. A stored row is cells by position, with no mark of its definition. A segment's checksum is a sum of its lines' CRCs, so even a constant `,"x":null` needs every row read again.
And an instant that is being downloaded shares its rows with the live table.

## The stored row

| Option | For | Against |
|---|---|---|
| A backfill by ordinary writes | No new mechanism | It copies the table into history, and breaks every `if_version`. |
| A revision in each row | A dropped column takes no room in new rows. | Rows of three released formats have no room for the tag, and every table pays for it. |
| **A lasting place for each column** | Old rows are already right. Any revision can read any row. | A filler of 1 to 16 bytes for each dropped column, and a limit on places. |

Only the third was built. Nine functions walk a row's cells, and teaching each about gaps would have put a branch in every cell of every table. Instead a row is converted at three edges:
where a transaction is folded into writes, where a read is answered, and where a replica is scanned for an export. Slices, Parquet and patches see only plain rows.

A filler is a hazard. A node that has yet to hear of a drop would show the filler of an `int64` as the value 0. Sending the range's revision with every read would have touched each path that reads.
It is simpler to have every change lengthen the row, by an unused place if it adds no column. A reader that has bytes left over then knows that it is behind, and refreshes its catalog.

## The protocol

The meta group makes a change in one entry, and waits for no range. `ranges.TestModelOfChangingColumns` was written first. It searches one row, a drop and an add of the same name, two transactions from nodes with any earlier catalog, one pin, and conversion at any moment.
With all five rules it finds nothing in 104,882 states.

| Rule | What the search finds without it |
|---|---|
| A range takes a write only at its own revision. | A late put brings a value back after the erasure, and it stays for ever. |
| An instant has the columns that its table had at the cut, and not at the arming. | An export lacks a value. |
| Values are erased only when no pin has totals from before the drop. | A piece does not match its totals. |
| Values are erased only when no attempt is prepared from before the drop. | A value stays for ever. |
| Every change lengthens the stored row. | A reader sees a filler. |

The first design had ranges take writes of any revision, and skip an `add` to an erased column. It was dropped on paper: a delayed `add` with a `min` would have committed unchecked.
Making changes only between pins would have let a stuck range hold up a change. Noting the oracle's ceiling with each change needs no waiting, since an instant lies below that just if it was cut earlier.

## What else had to change

- **Repeats.** A transaction commits, a column that it names is dropped, and its repeat no longer parses. A 400 would say that nothing was written. So the node reads just the keys, and asks the ranges to record the refusal, which they do only if there is no outcome.
  At first it did so for any bad request to a table that had dropped a column. A program that was deployed just before its new column would then have been refused for minutes afterwards, so the request must now suit some earlier revision.
- **Adding** was first answered without waiting for the nodes. The fault suite then saw a read, sent after that answer, that lacked the new column. Waiting for the nodes in reach still let frozen voters leave it out on waking. So an add can now be pending, just as a drop can.
- **Erased rows** were first handed to the store as if deleted, and it compacts those only if that frees a quarter of what it reads. An 8 MB table beside one of 60 MB kept its values. Such a compaction is now owed, whatever it frees.
- **Grants.** A name can be one column in a snapshot and another today. A grant therefore keeps the ceilings between which it had each dropped column, and the meta group those at which each name was added. Both outlast a load that replaces the table.
- **Snapshots.** One that is taken during conversion keeps unconverted totals for good, so a client without `Prefer: respond-async` would get 429 for ever. Its first refusal makes the catalog keep an export of its own, whose measurement later requests share.
- **Backfills.** Unconverted totals do not count a new column, so filling it could make a segment of any size. A segment that has grown by its own limit is converted at once.
- **The limit on a row** counted nulls, so an added column could have kept a full row from being put again, or restored. The nulls that end a row no longer count.

## Figures

    go test ./internal/rigs/e2e -run '^$' -bench 'Alter$' -benchtime 1x -v

Three nodes and the load share 8 cores. The table has 500,000 rows, or 128 MB, and takes 2,000 reads and 2,000 adds a second on skewed keys. Every machine was shared with other work, so the latencies are rough.

A change was answered in 0.01 to 0.03 s in eight of ten tries, and in 0.32 s in two, alike with 12 ranges and with 2,000. Nodes have since been made to report a change at once, and to begin converting at once.
Before that, two of eight exports of a small table that came straight after a change got 429.

| Bytes in a step | Charged for each KiB | Runs | Adding: time; read p99 | Dropping: time; read p99 | Read p99 before |
|--:|---|--:|---|---|---|
| 128 KiB | 12 µs | 1, with twice the rows | 10 s; 1.4 ms | Not finished | 0.4 ms |
| 32 KiB | 12 µs | 2 | 7 and 38 s; 1.2 and 1.3 ms | 16 and 12 s; 0.9 and 2.8 ms | 0.5 and 0.9 ms |
| The same, on another machine | | 3 | 5 to 13 s; 1.9 to 4.4 ms | 12, 12 and 41 s; 4.9, 5.6 and 44 ms | 1.0 to 3.0 ms |
| 32 KiB | 35 µs, and 70 to erase | 1 | 14 s; 1.4 ms | 27 s; 2.2 ms | 0.7 ms |

The run with 44 ms had lost a quarter of its CPU to its host. The first charge was a guess, which left out each step's Raft round: the nodes' CPU time showed about 40 µs to count a KiB on three replicas, and 70 to 100 to erase it.
Smaller steps gained less than expected. Median latencies barely move, but the p99 of reads still doubles while totals are counted, and triples while values are erased.

Reads take no lock that a step holds, which had made us look elsewhere. They waited for two things. Each step was proposed as a structural command, like a split, and a leader serves no read between committing one and applying it.
And a step kept its core for some hundreds of microseconds, while [the kernel queued other threads behind it](one-machine.md#what-does-the-harm-on-four-cores). These runs have 150,000 rows (200,000 in the first), and each line is one run.

| Build | Read p99 at rest, before and after | Adding | Dropping |
|---|---|--:|--:|
| As above, while profiled | 0.43 to 0.45 ms | 1.00 | 1.24 |
| Steps are ordinary commands | 0.43 to 0.47 | 1.60 | 1.10 |
| And a command's scan gives way every 50 µs | 0.44 to 0.46 | 0.81 | 0.71 |
| And a save after each erasing step (not kept) | 0.49 to 0.67 | 0.76 | 0.80 |
| And steps of 16 KiB (not kept) | 0.47 to 0.51 | 1.01 | 0.88 |
| **The third, charged the 70 µs that a KiB was seen to cost** | 0.34 to 0.57 | 0.41 | 0.52 |
| Again, disturbed | 0.40 to 2.5 | 1.23 | 0.47 |

So the cause that was plain from the code gained nothing by itself, and giving way gained most. The higher charge halves the rate of a conversion that the pace holds back. Two more runs had 1.6 to 3.5 ms at rest, and show nothing.

For a table that has never changed, applying a put of four rows takes 5.57 µs before and 5.60 µs after, at best of seven runs, with medians of 6.6 and 6.9 and the same allocations. A command is three bytes longer.

## The rules at cluster version 6

A column keeps its place in the stored row for good. A row that ends early has nulls in the later places, and a new row has a null or zeros in the place of a dropped column. A change that adds no column adds one unused place,
so a node can tell that a row is newer than its catalog. A range takes only writes that were read by its own revision of the table.

After a change, each range's leader *converts* its segments at [the governor's pace](../docs/serving.md#live-traffic-comes-first), by counting their totals again. An instant that is pinned before that has ended is [measured](../docs/serving.md#measured-exports) for its exports.
Conversion also erases a dropped column's values, once no instant is left from before the range was converted, and then has the range compacted, even if the node restarts in between.
A node also compacts what its removed or replaced replicas have left of that table's rows, even if the table is then deleted. A version that went to history before the erasure keeps its values until the last instant that sees it has ended.
About two minutes later each node compacts its replicas' saved states and replaces the files of its Raft log, of which it keeps only what an absent member has yet to be sent.
