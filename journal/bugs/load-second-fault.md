# A load stood still with one node restarted and another down

**Found by** a model's reading of the code.

**How it showed.** One node of three restarted during a load, and caught up. A second then went down. Writes went on, but no further part was stored.

**Cause.** A node trusted only the ranges of tables that were created after it had started. The hidden table was older, so each new part's replica began unconfirmed, and its first election needed all three nodes.

**Fix.** A part is entered in the range map before any node is sent it. So when a node first has a whole map, it also trusts the spans of each load in which that map has no part. No earlier run can have had a replica there.

**What lost.** Confirming every replica that begins from a copy is simpler, but a copy can arrive late, at a disk that has had the replica and has gone back. The model has that as a flaw, and finds the counterexample.
The new invariant also showed that the model let a member without a replica take a write, which it no longer does.

**Tests.** `whole.TestALoadGoesOnWhenOneNodeHasRestartedAndAnotherIsDown`, `heartbeat.TestOnlyTheSpansOfALoadThatHaveNoPartAreNew` and `ingest.TestThePartsOfALoadAreSafeAndEachRuleIsNeeded`.

**Cost.** None. A part that was entered before the restart, and has no leader when the second node fails, waits as any range does after [two such faults](../confirmed-replicas.md#where-this-is-less-available-than-plain-raft).
