# Blob files for whole new rows, which lost

## The problem

[Patches](patches.md) do nothing for a write that replaces a whole wide row. Compactions copy it through every level, and with `--mix update=100` they fall behind even without a pin.
Pebble can keep long values in *blob files*, and compact only their keys. That halved the writing in an earlier model. We meant to keep it if cold reads, scans and narrow rows lost nothing.

## What was tried

The commit "Try Pebble's blob files for long values" has it, and the next takes it out. Values of 512 bytes or more go to blob files, a table may refer to ten overlapping ones, and they are rewritten at a fifth of garbage. We tried no other settings.

These are single runs of `BenchmarkPatches`, with rows of 1,600 bytes and the files in memory, on four busy cores. Trust the bytes, since equal work differs in CPU by up to a half. Each pair is without and with blob files.

| Writes that replace the row | KB for a write | CPU µs for a write | For a cold read | For a scanned row | Files, MB |
|---|--:|--:|--:|--:|--:|
| 5% | 1.47, 0.49 | 61, 70 | 32, 42 | 2.0, 3.5 | 800, 973 |
| All | 17.5, 9.7 | 167, 124 | 36, 43 | 2.1, 2.2 | 997, 1,223 |

One night of each ran on a 32-core AMD EPYC guest, and every answer was right. Pairs are before the pin and under it.

    scripts/pin-night ./tidemark --seed 9302 --warmup 35 --baseline 20 --hold 35 --after 5 -- --mix update=100

| | Without | With blob files |
|---|--:|--:|
| Store KB for a row write on a replica | 8.5, 12.4 | 7.9, 7.5 |
| CPU µs for it | 528, 558 | 502, 526 |
| Reads of the store's files for each lookup, with those of compactions, by 10 s | 2.3 to 3.8 | 2.4 to 3.7 |
| The most sublevels in level 0, by 10 s | 13.5 | 14.0 |
| Read p99, ms | 10.2, 16.8 | 6.9, 15.0 |
| CPU time that the host took, % | 6.7, 4.7 | 0.5, 7.5 |

The host spoiled the latencies, so they show nothing either way. Neither night was steady.

## Decision

**They stay out.** They save up to 45% of the writing for whole rows. But files grew by 22% in both mixes, cold reads and scans were dearer in every pair, and level 0 grew just as deep under the pin.
A ledger's writes, which are the main case, would pay for that and save 1 KB each.

These would also have had to be built, as we read Pebble 2.1.7's source:

- Blob files need a newer format of the whole database, which release 0.5 cannot open.
- A compaction mostly carries the references on, and leaves the blob file alone. So compacting a range would no longer erase a dropped column's values, or a deleted table's rows.
- The readers that get around a bad block, the rewriting of a bad file and the scrubber all take each table by itself, and expect no references.

## What is left

**Whole new rows still miss their targets.** A pin adds [9.4%](history-runs.md) to what the store writes, against 8%, and 7.6 points of that are the old rows being written once.
In the nights above, level 0 deepened from 3 to 9 sublevels before the pin began, and to 13 under it. Compactions wrote 40 to 70 MB/s on each node by then.
Under the pin the block cache also fell from 24 to as little as 10 MB, which we take to be a third memtable. Both make a lookup dearer. A node of 512 MiB has memtables of only 16 MB, so larger nodes should compact less, which we did not measure.
