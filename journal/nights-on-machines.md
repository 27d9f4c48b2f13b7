# The new reads and commits, on separate machines

## The questions

[Reads between pairs of nodes](confirming-reads.md) and [verdicts](verdicts.md) were measured only in [a model on one machine](modelled-cluster.md). Loopback has no price for a packet, and 32 cores cannot carry production's load.

1. On 12 + 4 machines, what are the reference night's wait and latencies, beside `3d4643c` on the same machines?
2. A write waits for its link's gap, its batch's gap and its log's gap. Each saves packets or syncs. Which of them pay on a real network?
3. On 64 + 16 machines, does production's skewed load commit, and what do the export nodes wait for?

The first two need 32 machines, with the load and the partners. Only the third needs more.
