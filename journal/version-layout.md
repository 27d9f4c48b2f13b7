# Where old versions live

## Problem

A slow partner sees 1.08 writes for each row during its download. With the usual single cleanup horizon, all of those
versions stay, in among the live rows, and removing them means rewriting the table. We promise cleanup in 60 s.

## Options

*Experiment* (`experiments/layout`): Pebble, 4 million rows, 1.08 writes a row, one pin.

| Layout | Versions kept, uniform / Zipf | Release | CPU for each write, uniform / Zipf |
|---|---|---|---|
| All versions inline, one horizon | 4.32 M / 4.32 M | 14 to 18 s, and it grows with the table | 24 / 22 µs |
| **Current rows, and history in buckets** | 2.64 M / 0.90 M | 0.1 s | 62 / 30 µs |
| A checkpoint for each pin | 40 pins took 4 to 6 times the table | 0.5 s | 25 / 17 µs |

## Decision

Current rows in one keyspace, and beside it only the versions that a pin can see. Live reads never touch history.

It looks dear for writes, but most of that is reading the old row (52 / 23 µs with the read alone), and adds and
running totals need that read anyway. Checkpoints would win with one or two pins, but they do not move with a
replica, and forty of them keep every file that compaction has replaced.

History is in the same database as the rows. A second one freed space more cleanly, but the two would flush
separately, and a crash could keep an overwrite and lose the version that it replaced.

## Traps that the experiment found

- Excising a span that overlaps the memtable stalled all commits for 130 to 240 ms. We use range deletions (under 3 ms).
- A range deletion frees nothing until it is flushed, and deleting part of a file frees nothing at all.
  So the store cuts its files where history begins and ends, and [compacts what was deleted](history-buckets.md).
