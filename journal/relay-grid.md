# Passing calls over a grid

## Problem

Beyond their capacity, 64 nodes commit [54 to 60%](scale.md#writes-on-64-machines-with-two-rounds-and-adaptive-admission) of sixteen times what 4 nodes do.
A node has four Raft peers at any size, but it coordinates with every other node. Among 64, nearly every call is a packet of its own.

## The option

The nodes stand in a square, and a call goes along its sender's row and then down its addressee's column. The reply comes back the same way.
A node then has 14 busy links in place of 63, for one more hop. The transport could already [relay a call](cut-link.md), so this took forty lines.

## Measured

64 processes shared 28 cores of a 32-core AMD EPYC guest that ran nothing else, with their folders in memory. That is a quarter of production's writes for each node,
so both builds had a quarter of the budget of packets, and four times the longest gap and the pause between syncs. Divide the times by about four. The builds took turns.

    tidemark bench --dev 64 --node-procs 1 --skew 0 --rows 500000 --ranges 128 --reads 0 --writes 40000 --clients 4 --warmup 3s --baseline 6s --control 1s

| | TCP segments a second, thousands | Nodes' cores | Write p50, ms | Write p99 |
|---|---|---|---|---|
| Straight (`b62f061`) | 248, 251, 249 | 25.7, 24.2, 24.2 | 81, 80, 79 | 166, 143, 145 |
| Over the grid (`3ccd519`) | 138, 134, 140 | 22.8, 22.6, 22.9 | 128, 124, 122 | 211, 199, 200 |

## The choice

**The grid is not kept** (`b35e46f`). It saves 45% of the packets but only 6% of the CPU, and a write takes 55% longer.
A node that dies or stalls would also take with it the calls that it relays, which doubles the transactions that each fault touches.

This does not settle the peak on machines whose packets cost several times what loopback's do. There the grid may win, if it is used only while the gap is at its longest.
We did not measure the peak, so **80% of linear is neither shown nor likely**. A row write took 600 µs among these 64 nodes, and 28 segments for each transaction.
