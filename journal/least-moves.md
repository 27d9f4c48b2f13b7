# Moving the least, and rebuilding widely

**The problem.** The planner kept every set of three nodes equally full, and every range on a set. A node that came or went changed the sets, so ranges moved between nodes that had the right amount already.
And a node on the ring has four peers, so only four could rebuild it, and only the leaders among them did.

**The rule.** A replica moves for balance only while some node is over a twentieth from its share, and never so that another comes to be. Sets are now only a preference:
a range goes to one if each copy that this takes goes from above a share to below one. Otherwise one replica goes where it makes the fewest new peers.

These figures are from the planner's tests, on tables that grew by splits, with one seed each. *Least* would leave the nodes exactly even, so the slack can undercut it.

| Copies | Least | Even sets | Now |
|---|--:|--:|--:|
| 8 to 9 nodes, 48 ranges | 16 | 36 | 15 |
| 24 to 25, 1,000 ranges | 120 | 295 | 114 |
| The same in three zones | 111 | 309 | 107 |
| 64 to 72, 4,000 ranges | 1,333 | 3,110 | 1,268 |
| One of 24 in three zones dies, for each of its replicas | 1 | 3.6 | 1.0 |

**What it costs.** From 20 nodes on, each has eight peers where the ring gave four, since no node can be rebuilt from more nodes than it has peers. [The ring's entry](replica-sets.md) suggests what that may cost writes. We did not measure it again.
Ranges that leave the sets stay off them. A cluster that grew from 6 nodes to 30, one at a time, had 12 peers a node on average and 19 at most. One that has only just grown past 20 nodes is still mostly a ring.
The fullest node may have 5% more than its share.

**Wrong guesses.**

- *A move to a set is always worth its copies.* Adding one node to 64 then took 29 copies where 18 would do, since a set takes up to three.
- *So allow one only if every copy helps an uneven node.* That gave 17. But tables that grew by splits then clumped, and some nodes of 25 had four peers. Now thrift comes first only while a node is short by two or more, as a new one is.

## Rebuilding

The planner takes the ranges with the fewest live copies first, and prefers an idle target until ten are at work. A replacement node therefore does not get all of a dead one's replicas at once:
the others fill their slack, and give that back later. That makes the data safe sooner, for up to twice the copies in a large cluster. A drain is in no hurry, and copies each replica once.

A leader offers each repair's snapshot to a follower, which takes it if it is sending fewer. The leader then acknowledges only the entry that it had itself applied when it asked,
since a leader that has been deposed may have other entries beyond that. The first version waited up to ten minutes for the follower's answer, and three tests that cut that follower off hung. The leader now asks every 2 s whether it is still at work.

Repairs have 50 MB/s each way at each node, besides the governor's pace. Only a lasting queue at the link lowers that, to 5 MB/s at the least.

`BenchmarkRebuild` kills one of 24 processes on 32 cores and one disk, under 4,000 reads and 500 transactions a second. Its time runs from the end of `--dead-after` until the status shows every range whole, so it includes the planner's and the heartbeats' delays.

| Build, and the dead node's rows | Seconds | MB/s | From, onto | Copies for each replica | Read p99, times that before | Write p99, likewise |
|---|---|---|---|--:|---|---|
| `3d4643c`, 250 MB; a third run ran out of time | 4.8, 4.2 | 52, 59 | Not counted, 23 | 2.4 | 1.0, 0.7 | 1.1, 0.7 |
| `8fbabb3`, 250 MB | 1.9, 1.9, 1.2 | 131, 122, 208 | 8 to 10, 13 to 15 | 1.0 | 1.55, 1.46, 1.47 | 3.0, 2.7, 24 |
| `4341514`, 640 MB | 2.1, 1.9, 1.6 | 305, 338, 383 | 10 to 11, 15 to 19 | 1.0 | 2.2, 2.1, 1.7 | 4.7, 1.5, 2.5 |

The aim was 400 MB/s with reads within 1.5 times, and neither was reached. Read p99 was 3.2 to 4.6 ms during the larger repairs, where the old build's was over 5 ms even without one. These repairs are too short to show a steady rate.
The changes were not measured one by one. [A later entry](cost-of-a-repair.md) has what a byte costs. `BenchmarkResize` added a ninth process to three zones with 0.97 times the least copies, and drained it with 1.00.

## Balancing at night

[One night](cost-of-correctness.md) took 53 s in place of 13, and its logs were not kept. By reading, a move for balance had three ways to slow a night: it stopped observers' seeds at both of its ends, it had as large a share of the governor as all partners together,
and each node took three at once. Now seeds give way only to repairs, balancing has one partner's share, and one range moves at a time while partners download. We have not shown that this was that night's cause.
