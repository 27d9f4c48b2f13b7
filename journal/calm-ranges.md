# Heartbeats of ranges that are nearly idle

## Problem

A range sleeps after 2 s without a write. In production a node has 940 replicas, and a range has a few writes a second, so hardly any sleeps.
At 1,000 uniform row writes a second, three nodes took 0.93 cores with 12 ranges and 1.33 with 940. Most of their bytes to peers were heartbeats.

## Options

| Option | Against |
|---|---|
| Sleep after one idle tick | A sleeping range notices a silent leader only when the transport does, after a second or more. At 6.6 writes a second it would leave out only 27% of the heartbeats, by arithmetic. |
| Fewer heartbeats for all | Every failover takes longer. |
| **A node says once a tick that it is well, and a range with nothing to settle takes one tick in four** | Followers may learn of a commit 300 ms later. A replica that stops leading while its node says that it is well is replaced 400 ms later. |
| Also hold a [previewed commit](previews.md) for four ticks, so that it more often shares the next prepare's round | Four times as many rows are in doubt after a failover. |

When a node falls silent, its ranges take every tick again, so a failover begins at most a tick later than before.

## Measured

Two clusters of three nodes ran at the same time, each on four cores of a busy guest, with `--replicas 940`. Each row is one such pair.

| Change | Row writes a second | Cores, before and after | kB to peers for each transaction | |
|---|---|---|---|---|
| One tick in four | 1,000, uniform | 0.98, 0.90 | 13.5, 8.6 | Kept |
| Commits held for four ticks | 6,000, Zipf 0.99 | 2.23, 2.19 | 6% fewer | Not kept; `unhurriedTicks` in `364c75a` |
| | 6,000, uniform | 2.24, 2.17 | 6.8, 6.2 | |

**So 940 replicas are cheaper, but far from free.** At 10,000 row writes a second they still cost about a third more than 12 do, since each entry has a Raft round to itself and finds its range's memory cold.

## Wrong guesses

- *Holding commits would save 13%,* since it leaves out two fifths of Raft's rounds. We think that those were the cheap ones: they ran together at the tick, and shared their packets and their sync.
- *A follower's promise could be left alone,* since heartbeats still came within it. But it then had only 150 ms to spare, where it had 450. `TestAFollowerKeepsItsPromise` failed 28 times in 200.
  The node's word now renews the promise in place of the heartbeats that were left out.
