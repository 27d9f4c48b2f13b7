# A sound node is marked as slow, and a hung one is not marked as down

**Open.** A node should be slow only for what it does worse than its peers under the same work, and a slow one should soon stop leading.

**A burst marks a sound node.** A model-run tester **found** it, in 4 of 4 bursts, on nodes of one and two cores. 500 connections scan a table at its leader for 6 s. About 2 s after they stop, while its reads take 1 ms, that node is marked as slow.
It loses its leaderships, and `/readyz` gives 503, for 32 s. After a second burst it was still marked at 70 s. With 50 connections it was not (0 of 2). By the code, later marks last 12 and 30 minutes, and their count never resets.

**Cause.** A node hides its stalls only while its cores were full in the last second, but the governor remembers them for 16 s. A trial patch that hid them for 17 s more held.
The figure for a node's link has no such excuse at all. One overload marked a node for a link of 20 ms on loopback, which did not repeat.

**A hung store stays up.** A node whose store hangs is [not marked as down](../../docs/failures.md) if its log works and another storage node is away. That was read from the manual. [Two starved nodes](../slow-machines.md#two-starved-nodes) have their own entry.

**Tests.** `e2e.TestANodeIsNotMarkedAsSlowAfterABurstOfItsOwnWork` is marked as expected to fail, and needs `TIDEMARK_LATENCY_TEST`. The hung store has no test yet.
