# A second chance for cached rows

## The problem

In the wide night on machines, looking rows up in Pebble is 17% of a storage node's program, and its disk serves about 2,000 reads a second. The row cache holds one row in forty.
[Its ring](rows-in-place.md) dropped the oldest row, however often that had been read since. So every hot row was read from the store again once a lap, which is about a minute.

## The options

A throwaway simulation had that night's load: 50 million rows, Zipf 0.99, three replicas with caches of that share, and [hints](old-rows.md) for what the leader had to read. The figures are lookups a second on each of 16 nodes.

| Policy | For reads | By leaders | By followers | All | Hints sent |
|---|--:|--:|--:|--:|--:|
| Oldest first | 612 | 718 | 234 | 1,564 | 718 |
| **A row that was read stays for another lap** | 540 | 633 | 173 | **1,346** | 633 |
| For up to three laps | 528 | 618 | 171 | 1,318 | 618 |
| Oldest first, and hints also for rows that only a read had cached | 613 | 718 | 61 | 1,392 | 818 |
| Another lap, and those hints | 540 | 633 | 77 | 1,251 | 682 |

We feared that followers would miss more, since a leader now keeps rows for reads that they never see. They miss less.
The further hints were not built. They need a second mark, passed through three layers, for about 1% of the program's CPU.

## The design

A read sets a spare bit of the entry's length. When the ring's head comes to a marked entry, it moves that behind itself and clears the mark, which is the CLOCK algorithm for entries of any size.
At most eight are moved for one new entry, so a shard's lock is never held for long. A table that fits never laps, and nothing changes for it.

## What it gains

Four nodes shared four cores, with 800,000 rows of 1,667 bytes and 128 MiB each for the store. The load was 9,000 row writes and 8,000 reads a second, with one seed. This is one run of each, from 50 to 61 s.

| | Reads of the store's files, compactions included | Cores | Read p99, ms | Write p99 |
|---|--:|--:|--:|--:|
| Before | 106,430 | 3.75 | 17.8 | 72 |
| After | **92,579** | 3.72 | 15.5 | 66 |

The count agrees with the simulation. The other columns are within the noise. By the machines' profiles it should save 2.4% of the program's CPU, and a seventh of its waits for the disk.
`store.TestRowsThatAreReadOutlastThoseThatAreNot` fails without it, and `store.TestARingGivesTheLastValueOrNone` holds the moves to a model.
