# Two nodes that were given up started their old cluster again

**Found by** repeating `whole.TestARecoveredMetaGroupTakesInWhatOnlyOtherNodesHaveHeard`, which failed 3 of 24 runs.

**How it showed.** After [the meta group's recovery](meta-group-lost.md), the survivor restarted together with the two nodes that had been given up. Those elected a leader of their old group, and served beside it.

**Cause.** Only a node that serves can dismiss another. The survivor took 1.5 s to start, and by then the two no longer asked.

**A first fix, which was not enough.** A node waited when a storage node showed that it was given up with most of its cluster. That test then passed 96 of 96 runs, but a model-run tester still had a given-up pair serve old rows and take writes.
The pair had started before the survivor, and a node that serves asked only those that it had refused. The rule also missed two of four nodes, which can be all of the meta group's voters, and nodes that had left the survivor's catalog.

**Fix.** **A storage node stops once another shows that it was given up, and saves that** (`identity.Survivors`). Every 2 s, a node asks a few of the members to which it is not connected.
The finding ends with a vouch, or when one of the survivors counts the node as a member, as after a rollback on purpose that has left some node over.

**Cost.** An operator who rolls a cluster back to nodes that have all been replaced since must stop their successors, and vouch. Until a survivor answers, the pair holds what it would after a power cut, and serves.

**A mistake.** A draft heeded any roster that lacked the node. `identity.TestNoReportDisturbsAServingStorageNode` refused that, and the survivor must now know the token of a node that it has given up.

**Tests.** `whole.TestAPairThatWasGivenUpStopsForGoodOnceASurvivorRuns`. The model in `identity.TestNoNodeThatWasGivenUpServesOnceItHasHeardASurvivor` calls the product's code for up to four nodes, which start, stop and hear each other in any order.
None of its 12,576 states has a fault, and each of four planted flaws gives one. It does not model whom a node asks.
