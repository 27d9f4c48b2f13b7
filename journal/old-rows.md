# Reading old rows once

## Problem

Every write needs the row that it replaces, and all three replicas looked it up. With uniform keys and a cold
[row cache](row-cache.md), those lookups and point reads' were 26 to 28% of five local nodes' CPU, at over 40 µs each.

We expected decompression to lead. It was 2% of the process. The memtable's skip list, which hardly ever has
such a row, was 6%, and opening a file on each level another 6%.

## Options

Five processes on 9 cores, 5 million rows, 700 MB of memory each, 10,000 uniform row writes and 10,000 reads a second, just after a restart.
The figure is the lookups' share of the nodes' profile, from one to three runs.

| | Share | |
|---|--:|---|
| Before (`25d246b`) | 26 to 28% | |
| **Cursors** (`61dd6cb`): an iterator for each replica, which stays open and skips the memtables | 22% | With the row cache's own 2% |
| **Hints** (`0e1c659`): the leader sends followers what it had to read | 15% | |
| **Both** | 11 to 12% | |
| The old row in the log entry | | Not built. The leader would read before it proposes, and the log would more than double. |
| Smaller blocks, or none compressed | | [Measured before](row-cache.md): little gain, and exports or the disk pay. |

## Decision

Both. A hint names a committed command, before which every replica has the same records, so it cannot be stale, whichever leader sent it.
It is not logged, and waits for the next frame to that node, so it costs bytes and no packets: two copies of each row that missed the leader's cache.
The leader tells followers of a commit only once it has applied it, so that the hints come first.

A cursor is out of date for rows that were written since the last flush. A table of sequence numbers, by the key's hash, sends those to an ordinary lookup.

In the same change, busy followers began to apply every 20 ms. That was not measured apart.

## What it bought

Less than the profile promised, and **not the quarter that we aimed for**. Cores used by the nodes, in alternating runs on a busy host:

| | Before | After | Read p99 before, ms | After |
|---|---|---|---|---|
| Five nodes, uniform | 7.4, 7.3 | 7.1, 7.1 | 3.5, 7.6 | 2.0, 2.2 |
| Three nodes at the same rates each, uniform | 5.2, 5.4, 5.5 | 4.3, 4.6, 5.2 | 1.0, 1.5, 1.0 | 1.9, 6.2, 1.0 |
| Five nodes, Zipf 0.99 | 6.6, 7.2, 7.2 | 6.4, 6.8, 6.4 | 1.2, 2.3, 3.7 | 1.1, 3.8, 7.7 |

The p99 figures mostly follow the host's other work. Applying fell from 32% of the five nodes' profile to 16%. But nodes with time
to spare make smaller batches, and sleep and wake more often: Go's scheduler went from 12% to 19%, and its monitor thread from 2% to 5%.

## What failed

| Tried | Result |
|---|---|
| Socket calls that Go's scheduler is not told of, to leave its monitor asleep | 4.3 and 4.6 cores, as without. The monitor still took 9% of three nodes; we suspect the log's syncs and the store's reads. |
| At least 500 µs between Raft's rounds | No less CPU, and writes 1 to 4 ms slower |
| Huge pages for all of a node's memory, from a loop of `madvise` calls | 6.8 cores against 6.9, in one run of five nodes |
| The first comparison of cursors | They seemed worse. Every run asked for the same keys, which the run before had left in the top level. |

Kept, though too small to measure here: a link's writer wakes once for each write and not twice (`a72b477`).
