# What the live path spends

## Problem

The reference load is 37,500 row writes and 32,000 reads a second on 16 nodes of 4 cores, at a read p99 of 5 ms and a write
p99 of 30 ms, with nodes half busy. The first run there committed everything and got every answer right, but writes took 150 ms at
the median. **The targets are still missed**; [the figures](../docs/performance.md) say by how much.

## Built in from the start

| Choice | What it saves |
|---|---|
| Followers learn of a commit with the next append or heartbeat | Half of Raft's messages |
| A commit index alone is not written to the log | A write for each round |
| One frame for each peer, from all groups | Packets follow peers, not ranges |
| [A write buffer](write-buffer.md), [leases](leases.md), [our own transport](transport.md) | See their pages |

## What we found

We expected a hot spot, and the profile has none. On the 16 nodes, with uniform keys, a node's 4 cores went to:

| | Cores |
|---|---|
| The process. Of that, 30% is reading old rows from Pebble, 13% the HTTP server itself, 10% allocation. | 1.6 |
| The machines' network tunnels | 0.95 |
| The kernel, and the host | 0.6 |

Most of this is paid for each packet, sync or wake-up, and not for each row. So the cost hardly falls with the load: at half the
load the nodes were still 65 to 70% busy, because smaller batches came more often. One log synced 1,500 times a second.

## Tried

| Change | Result |
|---|---|
| Packets to peers capped at 4,000 a second, from 12,000 | Write p50 from about 110 to 85 ms, read p99 from 25 to 18 ms. Kept. |
| Capped at 2,500 | 78 and 14 ms, but the caches were still warming, so the step is in doubt. Not kept. |
| 2 ms between syncs when busy (`2488875`) | Syncs fell to 430 a second. CPU did not visibly change. Kept, to leave the disk some slack. |
| `GOMAXPROCS` of 8 on 4 cores | No clear change |
| `GOMAXPROCS` of 2, or 1, with five nodes on 8 cores | 7% and 35% less CPU; with 1, latency tripled |

The first two came from one run whose settings changed as it went, on machines whose speeds vary, so they are rough.

## What would help

A transaction on several ranges crosses the network 14 times one after another, and the round trip there was 2 to 3 ms.
That alone is most of the 30 ms. The next steps are structural, and none has been tried:

- Place replicas in fixed sets, so that a node's Raft traffic goes to four peers and not fifteen.
- Answer after the decision, and let leaders show a committed write before its own round ends. That saves one round of three.
- Move leaders off slow nodes. The planner counts requests, and the slowest node sets the tail.
