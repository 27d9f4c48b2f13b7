# Trying to halve the live load's cost

## Problem

On the reference cluster the live load alone takes 23 cores in the nodes' processes, and keeps the machines 70% busy. We wanted half of that,
so that four of the sixteen machines could serve exports. **We got 5% of the nodes' CPU and a sixth of the client's, and fewer packets.** This page says where the rest is.

## The floor

A node there takes 2,000 reads and 520 transactions a second, from eight clients. A transaction has 4.5 rows, so we reckon with about four ranges.

| For one node, each second | Before | Least, with this protocol | Why |
|---|--:|--:|---|
| Packets to clients | 2,520 | 2,520 | A client has a call for a node every 3 ms, so two share a packet only if one of them waits. |
| Packets to peers | 5,000 | Any number | It is 15 links divided by the gap between writes, and a commit waits out that gap at ten hops. |
| Bare TCP acknowledgements | A seventh more | | Linux sends one for every second small packet that has had no packet in return. |
| Syncs | 430 | Any number | Likewise, a gap that a commit waits out three times. |
| Commands applied | 12,500 | 12,500 | A prepare and a commit or decision in each range, on three replicas. |
| Rows looked up in Pebble | Those not in the cache | The same | Followers already get [hints](old-rows.md). |

Packets to peers and syncs are from [the live path](live-path.md), the acknowledgements were counted on one machine, and the rest is arithmetic. So the counts are either at their floor, or are traded against write latency.
[A later entry](live-floor.md) measures a bare echo server.

A profile of one of those nodes, at 1.48 cores, agrees. Its machine spends about 0.95 more on tunnels.

| Share of the process | |
|--:|---|
| 16% | Pebble lookups: 6 for reads, 7 for old rows, 3 for idempotency keys |
| 16% | The rest of applying commands |
| 13% | HTTP, half of it in socket calls |
| 17% | Peers' links |
| 11% | Stepping Raft |
| 8% | The log |
| 8% | Coordinating transactions |
| 4% | Go's scheduler |

Allocation is 10%, spread over all of these. Its largest single source, inside the Raft library, is a tenth of that.

## Measured

Six nodes with `GOMAXPROCS=4` shared 8 cores of an otherwise unused 32-core AMD EPYC guest, with two more such clusters beside them.
Each had the reference load for each node, from one client, on a table that fits in memory. CPU is from `/proc`, over 7 s. Figures are medians of three runs, and variants took turns.

    tidemark bench --rows 500000 --ranges 36 --partners 0 --reads 12000 --writes 14064

| Each on top of the last one kept | Nodes' cores | Client's | Write p50, ms | |
|---|--:|--:|--:|---|
| Before (`c0b8e3b`) | 6.74 | 2.14 | 20.4 | |
| Raw socket calls (`efd4ec1`) | 6.53 | 2.17 | 18.8 | Kept |
| Streams, with a worker for each call (`067f430`) | 6.46 | 1.86 | 18.2 | Kept |
| A round's proposals together (`da1a759`) | 6.47 | 1.88 | 17.8 | Kept, for the next table |
| The Raft goroutine runs once a millisecond when busy | 6.14 | 1.92 | 22.5 | Not kept |
| Once in 2 ms | 5.96 | 1.92 | 25.5 | Not kept |
| The heap on huge pages, by `madvise` | 6.40 | 1.92 | 17.4 | Not kept: write p99 was 83 and 92 ms in two runs, against 36 |
| Profile-guided compilation | 6.42 | 1.88 | 17.9 | Not kept: 1% is not worth a slower build |

A second series had cached reads on the stream's reader (`4c18155`), and two other loads.

| | Nodes' cores | Client's | Read p50, p99 | Write p50 |
|---|--:|--:|--:|--:|
| The same load, without streams | 6.60 | 2.09 | 0.78, 9.8 | 21.3 |
| With a worker for each call | 6.42 | 1.80 | 0.67, 4.5 | 21.6 |
| With cached reads on the reader | 6.31 | 1.80 | 0.64, 4.6 | 21.0 |
| 30,000 reads and 2,000 row writes a second, without streams | 5.95 | 2.75 | 0.62, 12.3 | 10.4 |
| With streams | 5.27 | 2.43 | 0.49, 4.8 | 9.0 |
| 2,000 reads and 30,000 row writes, without streams | 7.02 | 1.92 | 0.93, 13.3 | 43.5 |
| With streams | 6.96 | 1.43 | 0.83, 9.2 | 33.3 |
| And proposals together | 6.97 | 1.44 | 0.76, 8.3 | 28.4 |

The nodes' CPU varied by 1% between runs, and latency by far more: the last two rows ranged from 29 to 40 ms and from 27 to 37.
What is sure about proposing together is 9% less garbage at that load. One client for six nodes also flatters streams, since its frames share packets more often.

All of it together (`fc703fd`) ran three times beside the same code without it, on a host that was short of CPU in two of those runs.

| | Nodes' cores | Client's | Read p99, ms | Write p50 |
|---|---|---|---|---|
| Before | 6.70, 6.04, 6.30 | 2.17, 1.89, 2.03 | 6.1, 26, 34 | 24, 56, 43 |
| After | 6.38, 5.77, 5.97 | 1.81, 1.42, 1.56 | 4.0, 14, 15 | 20, 41, 32 |

### Overload

Three nodes shared one core, with 1,000 reads a second and a time limit of 5 s. The host's speed changed between the two rounds, so compare only within a row. A third round, in which the host
was shortest of CPU, committed a tenth at most with any of them.

| Row writes a second | Committed in time, and read p50 in ms: before | The reader changes at each transaction (`4c18155`) | It hands transactions on (`fc703fd`) |
|---|---|---|---|
| 8,000, one round | 21%; 9.3 | All; 14.9 | All; 8.2 and 8.5 |
| The other | All; 6.7 | All; 10.2 | All; 5.7 |
| 14,000, one round | 0%; 11.6 and 10.2 | 9%; 13.8 | 10%; 10.0 |
| The other | 0%; 8.3 | 19 and 22%; 12.1 and 12.9 | 46 and 52%; 6.4 and 6.7 |

The middle column was our own regression: a new reader waits in the scheduler's queue, and every frame behind it waits too.
Far beyond capacity most transactions still miss their time, so the aim of steady commits and prompt refusals was not met then. [Overload](overload.md#more-writes-than-the-cluster-can-commit) has the causes.

### Gaps and beats on the reference cluster

A throwaway build, with streams, changed its settings every 10 s. Each figure is the mean over the 16 nodes, for one of the last two turns. The first turn was still warming up.
Write latency is the coordinator's. Read p99 was 10 to 16 ms throughout, but for one window of 21, with no pattern that we could see.

| Gaps and budget | Beat | Between syncs | Machines busy, % | Write p50, ms | p99 |
|---|---|---|---|---|---|
| Up to 3 ms, 4,000 writes a second | | 2 ms | 67.3, 66.3 | 50, 47 | 99, 90 |
| **5.1 ms, 2,350** | | 2 ms | 63.3, 64.0 | 48, 49 | 96, 100 |
| 9 ms, 1,330 | | 2 ms | 59.7, 60.8 | 63, 65 | 103, 123 |
| 3 ms, 4,000 | 1 ms | 2 ms | 66.1, 64.2 | 52, 54 | 107, 132 |
| 5.1 ms, 2,350 | 1 ms | 3 ms | 61.4 | 55 | 99 |
| 6 ms, 2,000 | 2 ms | 4 ms | 57.8 | 64 | 96 |

Only the second row is free. We kept its limit and not its budget (`8eb74dd`), since a lower budget would also slow small clusters with idle cores. By the counts above the gap then settles
near 4.5 ms, between the first two rows. That exact setting has not run there, nor on 64 machines, where it may add a few milliseconds to a write.

## What each change is

**Raw socket calls.** Go's monitor thread made two fifths of a node's wake-ups, and no Go profile shows it. Any system call after an idle moment wakes it, and it then polls every 20 µs.
Sockets never block, so `rawconn` calls them without telling the scheduler. The log's writes and syncs still wake the monitor, which keeps 3% of the CPU.
The race detector relies on the ordinary calls to see that a message orders its two ends, so race builds keep those.

**Streams** replace the [connections for reads alone](wake-ups.md), and carry transactions too. Calls go through the same handlers as plain requests, so keys, limits and errors are written once.

| Choice | Why |
|---|---|
| Only to a node's own address | HAProxy would pass the upgrade, and then keep all of a client's calls on one node, even a cut-off one. nginx drops it by default. |
| Plain requests whenever no stream can take a call | No call waits for a dial, and large bodies, wide rows, old nodes and a silent connection need no other handling. |
| No delay to gather frames | At 3 ms between calls, a delay of 1 ms would save a quarter of the packets, and add two fifths to a read. |
| The reader runs cached reads itself | We expected streams to save the 7% that parsing HTTP took. Waking a worker spent most of it again. |

## Wrong guesses

- **That CPU saved would show as idle CPU.** A node batches whatever has gathered, so when it gets faster its batches get smaller. Twice the writes, with few reads, cost 6% more CPU and twice the latency.
  Savings show mostly as latency, and only a longer gap turns them back into CPU.
- **That halving peers' packets would save a sixth of a machine.** Three times the gap saved a tenth.
- **That a beat would be free,** since links wait for their gap anyway. A round passes the Raft goroutine three times, and only the first of those waits overlaps a link's.
- **That padding small packets would stop the bare acknowledgements.** As we recall Linux's rule, it counts any segment that is shorter than the longest seen. We did not try it.

## Against release 0.1

Later work on [commits](previews.md), [the row cache](rows-in-place.md) and [wake-ups](live-floor.md) was timed together at `5db9d94`, against `1dd3f3f`, alternately, on a guest that ran nothing else.
Five nodes had 16 cores, 3 million rows, and 10,000 reads and 10,000 row writes a second, for 20 s.

| | Nodes' cores | Read p99, ms | Write p50 | Write p99 |
|---|---|---|---|---|
| `1dd3f3f` | 10.3, 9.5, 10.0 | 1.67, 1.05, 1.56 | 9.1, 8.5, 9.3 | 18.2, 14.4, 15.9 |
| `5db9d94` | 8.2, 7.9, 7.5 | 1.03, 0.97, 0.91 | 6.3, 6.3, 6.1 | 10.3, 10.2, 9.6 |

So the load costs a fifth less, and not half.

## What to try next

1. **Longer gaps, and the beat, while a machine is short of CPU.** The last row above saves an eighth of the machine for 16 ms on a write. A cluster that must fit on fewer machines could choose that,
   but the signal must be one that exports do not disturb.
2. **Haste to one follower only.** A majority needs only one, and in the ring a neighbour always has a replica. That would save about 700 packets a second, but lose the quicker of two answers.
3. **Fewer commands.** Eight for each transaction, on three replicas, are what Raft, the links and applying all scale with. One entry for all of a set of replicas, or commits that ride on the next prepare, would change what an entry means.
   Only such a change can halve the cost. Later, [commits that ride on the next proposal](previews.md) saved only 4%.
