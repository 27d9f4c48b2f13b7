# Releases undid the compactions' rests

## Problem

The reference night with uniform keys failed, although export nodes did all the rendering. The storage nodes used 1.8 more cores, and in the worst 5 s read p99 was 2.0 times its baseline and write p99 5.5 times.
We blamed the cost of writing history, since nearly every write then keeps an old version.

## What we found

We gave three local nodes a reference node's share each: 9.4 million rows, 2 GiB of memory and 7,031 uniform row writes a second. One export was held for 100 s and confirmed steadily, with no download.
Nodes now log each flush and compaction at the debug level.

| | A node's writes to files, MB/s | Its cores | Read and write p99 in the worst 5 s, ms |
|---|--:|--:|---|
| The minute before the pin, with compactions | 3 to 15 | 1.35 | 4.9 and 67 |
| The first minute with it | 6 to 17 | 1.35 to 1.45 | 4.7 and 57 |
| While the first releases were freed | 16 to 36 | 1.57 | 22 and 149 |

**Writing history is cheap. Giving back 10 MB of it did the harm.** The chain was this:

1. The reclaimer flushed, which added a level of rows to level 0, and so made their compaction due.
2. It asked for a compaction of the history. Pebble then allows one more compaction at a time, but begins its own first, until none is due. So the rows' compactions ran two at a time.
3. With rests, those take a minute. After 10 s the reclaimer lost patience and ended all rests, so the whole backlog ran at full speed.

Every node gets the same releases at the same time, so they all did this together. Zipf keys leave little backlog, which is why their nights passed.

## Options

| Option | |
|---|---|
| A second database for history | It removes the cause, but a crash must not keep an overwrite and lose the old version. Not built. |
| Excising deleted spans | It frees only whole files, and hides the rest from the disk budget. Not built. |
| Compacting level 0 at eight files deep, not three | Tried, with the next option. The backlog came in larger lumps, and the three stores ended 1.8 GB larger, against 0.55. We kept four. |
| **An order of our own** (`d466aae`) | While the reclaimer waits, Pebble may begin 16 compactions, so it reaches the one that is asked for. Only the first in our order writes, and those that free history come first. Only they ever hurry. |
| **Leaving a little history** (`d466aae`) | A busy node that keeps other history does nothing for less than 64 MB. A reference rush then needs no round until its last export ends. **Removed:** an independent check found that it had no time limit, so it broke the promise of cleanup within 60 s. Its gain was not measured apart. |
| **Rests that shorten evenly** (`d466aae`) | The pace used to jump from 13 to 54 MB/s at one depth. It now takes three steps. Not measured apart. |

If the wanted compaction has not begun after 10 s, those before it hurry as they used to, one at a time. So the limit of 60 s on cleanup does not rest on the number 16.

## Measured

One node of each build ran side by side, each on two cores, with the same rows, writes and export as above. The host was busy, so latency moved by five times for both at once, before any pin.

The figures are from the pin until 30 s after its end. Every read and the final export were right in all four runs.

| | Pin at | Most writes to files, MB/s | Most cores | Worst 5 s: read and write p99, ms | History's files gone after |
|---|--:|--:|--:|---|--:|
| Before | 120 s | 43 | 1.78 | 9.6, 178 | 6 s |
| After | | 16 | 1.58 | 6.0, 79 | 26 s |
| Before | 75 s | 31 | 1.46 | 35, 88 | About 12 s |
| After | | 15 | 1.34 | 6.0, 59 | About 27 s |

The log is 3 MB/s of those writes. Each new build also had [the new row cache](rows-in-place.md), so not all of the CPU is this change's. The price is that the last files go later, since they now wait out the 30 s in which deletions gather.

## What is left

- Compactions that begin and then stand still keep their files, so Pebble sometimes compacts level 0 into itself meanwhile. That was 11 MB in one run, and 115 MB with eight levels.
- Pebble may join history to a compaction of rows. That one counts as wanted, and may hurry.
- With history a memtable fills in 27 s and not 43, so rows are still compacted more often, at the same pace.
- These runs had one host and no partners. [The figures](../docs/performance.md) say what the reference cluster does.
