# The floor under the live load, and waking less

## Problem

The reference load takes 21 to 22 cores in the nodes' processes, and the target is 10. [The last attempt](live-cost.md) counted packets and syncs,
but did not measure what they cost with no work behind them. **We reckon that alone at 7 to 11 cores, so no trimming below the protocol reaches the target.**

## The floor

A throwaway Go server had 4 cores of a 32-core AMD EPYC guest, whose other cores were busy. It answered 2,500 requests a second on loopback, at random times, on 8 connections, with 300 bytes each.
That is what one reference node takes from its clients. The figures are the server's CPU in three runs.

| Server | µs for each request |
|---|---|
| Socket calls that Go's scheduler is not told of, as our streams and links make them | 48, 58, 49 |
| Package `net` | 99, 102, 101 |
| `net/http` | 185, 171, 170 |

A loop that only wrote 5 KB and synced it, every 2 ms, took 330 to 870 µs of CPU for each sync. Writing the file's zeros in smaller pieces, or `O_DIRECT` with `O_DSYNC`,
changed nothing that we could tell from that noise. In a busy node the profile shows about 200 µs for a sync, and up to 100 more in Go's monitor thread.

| One reference node, each second | At | Cores |
|---|--:|--:|
| 2,520 calls from clients | 50 µs | 0.13 |
| 4,000 packets to peers, and as many from them | 50 µs a pair | 0.20 |
| 430 syncs | 300 to 800 µs | 0.13 to 0.34 |
| **Sixteen nodes** | | **7.4 to 10.7** |

This is arithmetic, with no TLS and no tunnels. It overstates a little, since a busy node is often awake already.

## Attempts

One throwaway build changed its settings every 3 or 4 s, so that the host's drift fell on all alike. Four nodes with `GOMAXPROCS=4` shared 5 cores, with 500,000 rows and Zipf 0.99.
Figures are medians of the turns. A single turn's CPU strayed by up to 8%, and once by 16%, so gains under 3% are uncertain. Write latency is the coordinator's mean, and p99 is that of a second.

| 6,400 reads and 7,500 row writes a second, nine turns | Cores | Packets to peers | Syncs | Write mean, p99 in ms | |
|---|--:|--:|--:|---|---|
| Before | 4.04 | 16,000 | 1,730 | 14.2, 31 | |
| **Applying does not wake the Raft goroutine** | 3.95 | 16,000 | 1,770 | 13.6, 27 | Kept |
| That, and proposals and appends wait up to 1 ms for a round | 3.85 | 16,100 | 1,790 | 14.2, 30 | Not kept |
| Half the budget of packets | 3.71 | 8,000 | 1,770 | 17.3, 31 | Not kept |
| A third of it | 3.60 | 6,000 | 1,760 | 20.2, 33 | Not kept |
| Half of it, and 4 ms between syncs | 3.61 | 8,000 | 930 | 21.0, 36 | Not kept |
| Half of it, no wake-up after applying, and a standby follower | 3.66 | 8,000 | 1,800 | 19.7, 36 | Not kept |

| 4,800 reads and 5,600 row writes, seven turns | Cores | Frames to peers | Write p99, ms |
|---|--:|--:|--:|
| Before | 3.95 | 33,300 | 24 |
| **No wake-up after applying** | 3.80 | 33,300 | 25 |
| A standby follower | 3.90 | 26,400 | 23 |
| Both | 3.83 | 26,500 | 28 |

**No wake-up after applying.** Raft needs to hear of applied entries only before its next message. It is still woken for a change of members, for a large batch,
and while a lease or a handover waits for an entry. This gained 2 and 4%, at no cost in latency.

**A standby follower.** A majority needs one follower, so the leader sent the other one merged append every 15 ms. A fifth of the frames went, and the CPU stayed:
packets follow their budget and syncs their gap, whatever they carry. It would also give up the quicker of two answers, so we dropped it.

**Waiting 1 ms for a round** gained under 3% more, and needs a rule for idle nodes. [A similar beat](live-cost.md#gaps-and-beats-on-the-reference-cluster) gained next to nothing on separate machines.

**A smaller budget** gains 8% for 3 ms here, where a node has three peers. That is the same trade as on the reference cluster, and only that cluster can settle it.

## What it shows

A quarter less load cost 2% less CPU in the two tables above, though they ran minutes apart. So we think that a node's cost is set by its budget of packets and its gap between syncs, and hardly by its requests.
Allocation is 7.5% of a node, and its largest source outside Pebble is 0.4%. Maps are 6.6%, and their largest user is 0.5%. We left both alone.

Messages that a commit index alone would cause were already withheld, and outcomes that are not there already cost no lookup: 0.1% of this profile.
We did not try to keep leaders off slow machines, because one host cannot show whether that works.

## Releases 0.3 and 0.4

These are transactions of 1 to 8 rows on three synced replicas, and point reads, with no exports. They are the baselines of [the nights on 16 machines](nights-on-machines.md#the-final-nights).

| 12 machines, Zipf 0.99 | Reads: median and p99, ms | Writes | Storage nodes' cores, of 48 |
|---|---|---|--:|
| Target | 5, 15 | 20 | |
| Release 0.4, over the five nights | **9.5 to 17, 81 to 142** | **56 to 111**, 157 to 444 | 18.4 to 19.5 |
| Release 0.3, on the same machines | **35, 401** | **183**, 7,504 | 18.1 |
| An earlier build of release 0.4, on quieter machines | 4.6, **18** | **35**, 72 | 17.7 |

The twelve machines are up to 75% busy, tunnels included. The limits are packets and syncs, which alone cost 7 to 11 cores.
On one machine, the median read takes 0.6 ms, and the median write 6 ms. [Scale](scale.md#what-earlier-releases-did) has higher rates, and [overload](../docs/overload.md) says what happens beyond them.
