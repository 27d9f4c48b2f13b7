# A removal just after a third node joined left two voters

**Found by** a model-run test of the fix for [replacing a node of two](two-nodes-new-name.md), which had caused it.

**How it showed.** The live second node of a pair was removed within half a second of a third node's join. The removal was accepted, and ranges kept two voters for good, so the cluster needed both of its nodes.

**Cause.** The check that the node votes nowhere reads the range map, which lacks the promotions that leaders have begun.

**Fix.** The meta leader notes in the command whether the node is down, and only such a node is removed in that way. No leader begins to promote a learner that it cannot hear.

**Test.** `TestALiveNodeOfTwoIsNotRemovedAsAThirdJoins`.

**Cost.** The command has one more field, and a node can be removed in that way only once it counts as down.
