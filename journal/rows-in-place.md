# Caching rows in place

## Problem

Lookups in Pebble were 16% of a reference node, although its 9.4 million rows just fit in its row cache. We found two reasons.

- `fastcache` appends each write to a ring. So writes pushed out rows that had not changed, and a table that fitted at first ceased to. A small table also grew to take all of the memory.
- After a restart, or a replica's move, the cache filled only as rows were asked for. At the reference rates that brings in two thirds of a uniform table in about 17 minutes.

Three restarted nodes of that size spent 20% of their CPU on lookups, at about 60 µs each. Nearly all of that is the processor waiting for memory.

## Options

| Option | Result |
|---|---|
| More memory | It only puts off the first problem. |
| `freecache`, which overwrites in place | Not tried. Its memory is on the collected heap, which the node's limit keeps small. |
| **Our own ring** (`d466aae`) | A row is overwritten where it lies. The index is outside the heap too, and a lookup reads one cache line of it. |
| **Preloading** (`d466aae`) | After a start or an import, a scan fills the free room, with a compaction's rests. It pushes nothing out, and is skipped for a table of over twice the cache. |

Two single nodes, one of each build, were loaded with 9.4 million rows and given 7,031 uniform row writes and 2,000 reads a second, side by side. After four and a half minutes, lookups were 9.7% of the old
build's profile and 4.1% of the new one's, and the cache itself 2.8% and 1.3%. Over the run the nodes took 1.22 and 1.13 cores. That is one run. We think that most of what is left is inserts and deleted rows, whose absence is not cached.

A preload of 9.4 million rows took about four minutes at 0.12 of a core. Lookups fell from 20% of the node to 5% by its end, in one run.
We expected a row to cost it under 1 µs. It costs about 3, much of it in touching new pages.

We feared that preloading would hurt a node that has just come back. So two nodes restarted side by side, with 3 million rows, 2,000 reads and 3,000 uniform row writes a second, and then swapped cores.

| | Cores in the first 10 s | From 50 to 90 s | Read p99 in the first 30 s, ms |
|---|---|---|---|
| Without preloading | 1.09, 1.12 | 1.09, 1.15 | 1.4 to 1.5, 1.2 to 1.4 |
| With it | 1.13, 1.14 | 0.81, 0.82 | 1.1 to 1.5, 1.0 to 1.4 |

**None of this helps a table that is far larger than memory,** as production's is.

## What a miss costs

One node had 3 million uniform rows, of which its cache held a quarter, with 2,000 reads and 3,000 row writes a second. Two builds ran side by side, for 40 s each time. The figures are shares of the profile.

| | Lookups | Of that, those that search the memtables | Hits and misses in the cache | Levels to search |
|---|---|---|---|---|
| Before | 23.8%, 22.8% | 5.9%, 5.2% | 1.8%, 1.5% | 3, 4 |
| **The ring, and a filter in each slot of the table of recent writes** | 23.9%, 22.9% | 1.5%, 1.2% | 0.8%, 0.9% | 4, 5 |
| And indexes of one level | 21.4% | 1.3% | 0.9% | 3 |
| And blocks of 4 KiB | 21.3% | 1.1% | 0.6% | 4 |

A row that shared its slot with a recent write went the slow way, through the memtables. The filter removes three quarters of that, **but lookups as a whole were no cheaper.**
In both runs the new build had one more level to search, because [level 0 is now compacted later](compaction-order.md), and we think that this took the gain.

Smaller blocks saved a tenth of the lookups and a third of the garbage, for 8% more disk and [slower scans](row-cache.md). We kept 8 KiB.

## Wrong guess

The first preloader also ran on a store that had begun empty, where every row had passed through the cache. One chance miss then set off a scan of the whole table, for nothing.

After a restart a node fills this cache from its files, which takes about four minutes for 9 million rows beside live traffic. It does so after a load too, at once.
