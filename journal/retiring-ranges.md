# Retiring empty ranges

## The problem

A table that is appended to and purged leaves empty ranges behind it, and each costs memory, idle CPU and about a millisecond of every export. A stress test of release 0.5 gave one 4 MB table more and more of them, on four nodes and three cores:

| Ranges | Idle cores | A storage node's memory | `pull` | The nodes' CPU for it |
|--:|--:|--:|--:|--:|
| 87 | 0.17 | 129 MB | 0.6 to 0.7 s | 0.6 s |
| 3,087 | 0.50 | 176 MB | 3 s | 4 to 7 s |
| 12,731 | 1.56 | 345 MB | 28 to 46 s | 56 to 96 s |

If a tenth of production's writes are appends, each node gains about 570 replicas a day, and reaches its limit of 100,000 in six months.

## The options

Only the last was built. The others lost on reasoning.

| Design | Why not |
|---|---|
| The left neighbour grows over the empty range | It is the only one that also removes a lone empty range. But a replica's keys would grow as it applies its log. One that lags could then grow over a later range that its node has been sent meanwhile, and replay old writes into that. The usual cure is to move both ranges to the same nodes and wait for every replica, so one dead node stops it. And it puts ranges with rows at risk. |
| A recovery of the run, in a later era | A recovery ends the table's exports, stays in the catalog for good, and begins with one replica. Each takes two of the 65,536 eras, so a queue that retires twice a minute would run out in 11 days. |
| Freezing that can be undone | Whether to thaw or to replace is one more decision that must survive every crash. Replacing a lone frozen range by an equal one costs little, and needs none. |
| **Freeze, and found one successor** | No replica ever grows, and no range with rows takes part. A table keeps one empty range for each gap between ranges with rows, so at most twice as many as it needs, and one more. |

## The protocol

[The manual](../docs/replication.md#ranges-and-placement) has the three steps. `meta.TestEveryOrderOfARetirement` tries every order of them among prepares, commits, outcomes, a pin, splits, moves, and both kinds of recovery.
No old range ever goes away there, and any may be sent anything, which covers stale routes and old disks. It has two keys. With two transactions and five ranges it has 3.9 million states, and the quick run has 380,000. Each of its nine rules is needed:

| Without the rule that | This happens |
|---|---|
| Only a range with no row, lock, outcome or history freezes | One of those is lost. |
| It freezes only if the meta group has finished its pins | The successor misses a pin that was armed. |
| A frozen range takes no write and serves no read | Two ranges have one key. |
| It takes no pin | A stale route arms it in place of its successor. |
| It neither splits nor moves | Its generation passes its successor's, and it gets a second one. |
| A successor takes over the pins | An export loses its instant. |
| A range has no successor once the map has a later one | A repeated request founds two. |
| A recovery replaces only the ranges that it was planned for | It cuts a successor in two, and the rest has no range. |
| A recovered meta group enters its catalog's successors in the map | It founds a second, while a node makes the first. |

**Trust goes by founding.** A node trusts its disk for any replica within a span that it has had confirmed, since such a replica must be new. After a retirement that is false:
an old image has the retired range confirmed by other leftovers, and is then trusted for a part of the successor with the same keys, whose votes it has forgotten. `meta.TestAnOldDiskIsNotTrustedForASuccessor` finds that in seven steps.
So each founding has its own spans, and a node trusts every founding that is later than the first catalog of its run. A successor thus begins confirmed, and needs only two of its three nodes.

**Pins.** A table may never be without a snapshot, so a successor has its predecessors' ready pins, at which it has no row. It also needs the pieces that start among its keys. Nearly all of those are of empty sections,
and a daily snapshot would make it carry one for each range that was ever retired. So an export takes an empty section for its own piece, and a successor inherits only the pieces of sections with rows.

**Outcomes.** A split used to give both halves all epochs of outcomes, so a half with no record would have stayed for up to 24 minutes. A split now looks.

## What the model missed

The model treats a transaction as one key, and a Raft group as one machine. The simulation, which runs the real state machines, and the whole nodes found the rest.

- **One attempt, two prepares, one range.** A coordinator with an old map divides its writes between two retired ranges, and both parts reach the successor. The second replaced the first, and an acknowledged write was lost. That failed 15 of the first 200 seeds.
  A range now answers a second prepare of one attempt as stale. A recovery that joins two lost neighbours had the same hole.
- **A late copy of a split** used to be harmless, since its key began a range for ever. In a successor it made a second range with a retired one's id. A split now names its founding. Nodes never send one twice, but the simulation does.
- **A sleeping successor is never sent to an old disk.** Its leader takes the follower to be level, and no replica there announces itself. The status showed a whole cluster, and the next failure stopped the range.
  That held for any range that had come to the node after its image. A node now [wakes the ranges](bugs/old-disk-beside-sleeping-leaders.md) in which the map shows it to be behind.
- **A replica that lags may have yet to split.** Deleting it could take the second copy of a living half. This came from reading the code. So a table's ranges freeze only while all of them have leaders, and such a replica is deleted only once [another member has a later copy](bugs/retired-replica-in-the-way.md) of each half.

## Figures

Three storage nodes and an export node shared four crowded cores. A table of 6,000 rows and 4 MB was given 12,700 more ranges of one row each, and those rows were deleted.

| Build | Ranges afterwards | `pull`, three times | Idle cores |
|---|--:|--:|--:|
| Before this change | 12,702 | 9.6, 10.4 and 13.0 s | 1.7 to 2.0 |
| The first design, in which a successor also waits 10 s | 4, after 75 s | 1.17, 0.47 and 0.55 s | 0.07 |
| A successor joins its neighbours at once | 3, after 41 s | 0.44, 0.30 and 0.32 s | 0.11 |

The same table took 0.3 s before it had those ranges. The leader retires about 500 ranges a second, 256 at a time. The slowest read of a key that was being retired took 0.96 s, and most took under 0.03 s.
Removing replicas one by one would have cost a flush and a sync each, so a node now removes a round's with one of each.

A node's resident memory did not fall within a minute of that, from about 700 MB. Its live heap did: it was 21 MB after a like run with 3,000 ranges, of which about 6 MB still belonged to retired replicas. The cause of that remainder was not found.
Each retired replica also leaves a tombstone of about 20 bytes in the store for good.

**An hour of appending and purging.** Two tables each took 200 rows a second, with `--split-bytes 256KiB`, and were purged to their last 6,000 rows every minute. One was written with idempotency keys. Each made about 3,200 ranges, and no call failed.
This was before successors joined at once, and before the store reclaimed deleted rows. Other work shared the cores, and the governor slowed the pulls for it.

| Minutes | Ranges without keys | With keys | Memory of a node, MB | Store, MB | `pull` without keys, s | With keys, s |
|---|--:|--:|--:|--:|--:|--:|
| 2 to 9 | 81 to 86 | 107 to 483 | 143 to 213 | 10 to 32 | 0.5 to 3.1 | 0.6 to 4.0 |
| 25 to 36 | 85 to 89 | 674 to 1,280 | 205 to 245 | 11 to 26 | 0.9 to 3.8 | 3.0 to 5.0 |
| 49 to 60 | 84 to 89 | 728 to 1,321 | 217 to 250 | 12 to 35 | 0.9 to 2.9 | 3.2 to 4.9 |

Ranges, memory and disk are level from the 25th minute on, when the first idempotency records have expired. So are the pulls, but their noise could hide a small drift: the quickest took 0.5 s at first, and 0.9 s at the end.

**A later try at that hour did not last.** At `05bb1002` the same load ran on one core, with no memory limit. For 33 minutes no call failed, the table without keys had 61 to 89 ranges, and its pull took 4.4 to 8.2 s with no trend. The other table's ranges peaked at 1,418, and then fell.
**But a node's memory rose steadily, from about 220 MB to 1.2 GB,** while its heap stayed under 340 MB. Most of the rest was one mapping outside the heap, about the size of all rows that had been written. We take it for the row cache, which may fill its share of the machine. A node's folder grew to about 700 MB, nearly all of it the Raft log, which is within its usual size.

Other work then took that core. The purges, at the governor's pace, fell behind the appends, some calls failed, and pulls took minutes. A second cluster with `--memory-limit 512MiB` was starved from its first minutes. Its nodes stayed under 300 MB for the 37 minutes that we recorded, but it shows nothing of the rest.
The table of 12,700 ranges was measured again at `9cd2aa87`. It had four ranges 45 s after its rows were deleted, and three pulls then took 0.34, 0.22 and 0.22 s.

## What is left

- A lone empty range between two that have rows stays, and so does one at each end of a table.
- An idempotency record keeps its range for 12 to 24 minutes, so a queue that the Go client fills keeps that much of its past. A successor could inherit the records, but they would pass through the catalog.
- Ranges that were split off on purpose and never used still cost an export a millisecond each.

## The rules at cluster version 6

The meta leader replaces a run of neighbours that have [held nothing](../docs/purging.md#empty-ranges-are-retired) for 10 s by one new range, their *successor*. No step is ever undone, and any leader goes on from what the map shows.

1. Each range logs a *freeze*, which it refuses if it has a row, a lock, an outcome, history or an unfinished pin. A frozen range serves only its pinned instants, and never splits or changes its members.
2. The meta group enters the successor in the map, with a higher generation and the next *founding* number. It inherits the pins and the highest timestamps, and stays in the catalog until it has begun.
3. Each node deletes the replicas that the map shows to be retired, even those of an old disk, and makes the successor's.

A replica's keys thus only ever shrink, and a node [trusts its disk](../docs/replication.md#restarted-replicas) for each founding apart.

A range that was split off on request is spared until it has had a row, unless that was before version 6, and from a range that had had deletions.
