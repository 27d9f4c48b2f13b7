# Ranges, not hashing

## Problem

Exports are in key order, and live writes must spread over all nodes. Those pull in opposite directions.

| | Hashing | Ranges |
|---|---|---|
| Skewed or sequential writes | Spread by themselves | Need splits and moves |
| A key-ordered export | One node merges rows from all shards, for each partner | Each replica has a finished stretch of the file |
| Compression | After the merge, so for each partner | Once, beside the data |
| Resume at a byte offset | Needs a position in every shard | Follows from running totals |

*Experiment* (`experiments/peers`, `experiments/layout`), for one core: scanning 250 to 500 MB/s, zstd 230 MB/s,
sending 2,500 MB/s. A merge puts the slow steps on the path of every partner. Ranges leave only the last there.

## Decision

Ranges. Their weaknesses are met directly: a small table splits early, a busy range splits by load, the loader
splits in advance, and the planner sends neighbours to different nodes.

## Segments

The plan kept totals for each range. That had two faults. A split would have to scan half of 256 MB to divide them,
while writes went on. And a resume would scan as much to find its row: half a second, against a target of 0.2.

So totals are kept for segments of at most 4 MiB. A segment that outgrows that is halved by a scan in the apply loop,
which reads some 8,000 narrow rows and needs no protocol, since every replica does the same. Ranges split at segment boundaries,
with no scan. The segments at a pin are the export's pieces.

The price is about 100 totals in each range's state, which is one reason for the [write buffer](write-buffer.md).
