# A row cache in front of Pebble

## Problem

Every write reads the row that it replaces, and every transaction looks for an earlier outcome, on three replicas.
Those lookups were 30% of a node's process on the reference cluster, and 20% with five processes on one machine.

We expected disk reads and decompression. They were an eighth of it. The rest was spread over the memtable's skip list, and
opening and seeking an iterator at each level: cache misses in the CPU, which no option of Pebble removes.
The suspected second read at commit did not exist, as a lock keeps its row.

## Options

`go test ./internal/storage/store -bench Update -benchtime 1000000x` updates random rows among 4 million, on two cores.
The figures are CPU for one update, with flushes and compactions. Repeats differ by about 10%.

| | Table larger than memory | Table fits | Scan, a row |
|---|--:|--:|--:|
| Pebble alone (`c8f635a`) | 23.7 µs | 17.3 µs | 280 ns |
| **Row cache and filter** (`b48e60d`) | 22.0 µs | 6.3 µs | 270 ns |
| with 4 KiB blocks | 20.7 µs | 6.6 µs | 380 ns |
| with 2 KiB blocks | 22.0 µs | | 560 ns |
| with memtables of half the size (`9065385`) | 37 µs | 6.3 µs | |

No compression, MinLZ, row-wise blocks, one-level indexes, and compacting L0 at 1 or 6 sublevels in place of 3
each gained nothing, in single runs, except that no compression saved a fifth on misses, for twice the disk.
Blocks stay at 8 KiB, since exports would pay for smaller ones.

## Decision

- **Rows** are cached by `fastcache` ([since replaced](rows-in-place.md)), which keeps them outside the collected heap. Writes go through it, so followers stay warm.
  It cannot delete by key order, so a removed or imported range is noted in a short list that each hit is checked against.
  Emptying the whole cache instead would have slowed all reads whenever a replica moved.
- **Outcomes** have a Bloom filter in memory, because the usual answer is "none", and that is Pebble's slowest.
  It is rebuilt from the database at a start and when it is full, so nothing on disk changed.

With five processes, lookups fell from 20% to 4% of a node. A table far larger than memory, read uniformly, gains next to nothing:
see [reading old rows once](old-rows.md).
