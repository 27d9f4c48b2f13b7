# A node with a new disk is kept out while both others have a bad block

Still open.

**Found by** a model-run test of the fix for [bad blocks in several ranges](bug-bad-blocks-stall-rebuild.md).

**How it showed.** One node of three got a new disk after each of the others had found one bad block, in different ranges. Every range had a sound copy, but all three nodes waited for good, and the log advised giving the ranges up. `nodes remove` got 409, and a fourth node healed the cluster in two runs of two.

**Cause.** The cluster gives up an old disk only if some voter of each range has no damage anywhere. Damage is known for a node, and not for a range.

**What is left to try.** The newcomer could join as one more member while the old id is kept, as a fourth node does.

**Test.** `e2e.TestANewDiskIsLetInBesideTwoNodesWithBadBlocks`, which is expected to fail.
