# Splitting the replica's package

`storage/replica` had 73 files, and any of them could reach any field of a host, a replica or a Raft group. Nothing showed what mending a bad block or cutting the log really needed.

## What was decided

Each job that needs no Raft group has a package below `storage/replica`, and names what it needs of the host in a small interface or a few functions.
The host implements those with unexported types, so its own users see no new methods. The imports point from the host to the jobs, since applying an entry or starting a node sets most of them off.

Two ways were rejected without being built. Jobs that import the host would have had it export its locks. And sleep, heartbeats, throttling, resending and the counting of answers all read and change a group
within one round, so they stayed: an interface for them would be the group itself. That leaves 47 files, with 15 packages below them and the queues in `system/workqueue`.

## What it cost

`BenchmarkWrite` and `BenchmarkRead` run three hosts on disks in memory. These are six alternating runs on eight cores, against `888e6d04`.

| | Before | After |
|---|---|---|
| A write | 41.3 to 44.2 µs, 56 allocations | 40.7 to 43.5 µs, 56 (57 in one run) |
| Confirming a read | 1.35 to 1.60 µs, 9 allocations | 1.23 to 1.69 µs, 9 |

One trap showed in the tests. A part now takes the host's network when it is made, so a test that replaced the network afterwards, and expected no message, would have passed whatever was sent. It is now a test of the log's writer alone.

## Words

Older entries may use the words on the left. No stored or sent byte changed.

| Was | Is |
|---|---|
| still, tile, mosaic, milestone | view, page, `peerview.Reader`, savepoint |
| clue, puzzle | candidate, `CandidateSet` |
| keepsake | archive |
| pinch, pinched, choked | backpressure, soft limit, hard limit |
| lineup, overdraft, bridge, turnover | compaction gate, overshoot, coalesce, rotation |
| heritage | disk trust |
| calm, well | steady, healthy |
| deputy, shipment, stand-in | a follower that sends for its leader, transfer, placeholder |
| in office, insisters | serves reads, retries |
| glance, look, sight | point read, query, query result |
| rival, clash | blocker, lock conflict |
| plug, crew, stint, detour | combiner, workers, time slice, relay |
