# Two nodes that were given up started their old cluster again

**Found by** repeating `whole.TestARecoveredMetaGroupTakesInWhatOnlyOtherNodesHaveHeard`, which failed 3 of 24 runs.

**How it showed.** After [the meta group's recovery](meta-group-lost.md), the survivor restarted together with the two nodes that had been given up. Those elected a leader of their old group, and served beside it.

**Cause.** Only a node that serves can dismiss another. The survivor took 1.5 s to start, and by then the two no longer asked.

**Fix.** A node waits, or stops serving, when a storage node shows that it was given up with most of its cluster. The rule is not in the exhaustive models.

**Test.** The same, which then passed 96 of 96 runs.
