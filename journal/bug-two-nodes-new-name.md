# A cluster of two that replaces a node under a new name becomes a cluster of three

**Found by** a model-run test of the operator's tools. **It is open.**

**How it shows.** One node of two is gone, and another is added under a new name. `nodes remove` then refuses the old id, and every range counts as under-replicated until a third machine is added. The cluster serves, and loses nothing.

**Cause.** A join raises the number of replicas to the number of storage nodes, dead ones included, and nothing lowers it. A join cannot know whether a silent node will return.

**What is left to try.** A removal could lower the number if the node holds nothing, which is never so in a cluster that has had three replicas. Older logs must still replay to a refusal, so that needs a new field in the command.

**Test.** `TestADeadNodeOfTwoIsRemovedOnceAnotherIsAdded` is expected to fail.
