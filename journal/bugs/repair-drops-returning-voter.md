# One lost disk during a repair ended ranges, though the node under repair returned

**Found by** a model-run test of the core.

**How it showed.** One node of five was stopped for longer than `--dead-after`. While its replicas were being rebuilt, a second node lost its disk, and the first came back with its own. Of 300 ranges, 2 to 6 answered 503 for good.

**Cause.** The fix for [an interrupted rebuild](rebuild-interrupted.md) removed the dead voter before it promoted the newcomer. In between, a range had two voters and needed both. With many ranges, some were always at that step.

**Fix.** The dead voter is swapped for the newcomer in a joint change, which [growth from one node](growing-from-one-node.md) had just brought in. Until that ends, a quorum is a majority of the old three and a majority of the new three,
so the loss of any one of the four disks leaves both. A leaver that returns and is elected hands over before the change ends, since its replica is deleted afterwards.

Several places counted a majority by themselves, and would have been wrong during such a change. They now ask the descriptor. One of them, the check for room on the disks, had also counted learners.

**What was weighed.** The meta group shrinks from five voters to three once a node of five is dead. That was suspected too, but each of its steps outlives the loss of one disk, and three live voters outlive further deaths that five would not.

**Test.** `replica.TestNoStepOfARepairNeedsBothVotersThatStay`, `replica.TestALeaverThatLeadsDoesNotEndItsOwnJointChange` and `base.TestAQuorumOfAJointChangeIsAMajorityFromBeforeAndFromAfter`.

**Cost.** Each member in a descriptor has one more field. A repair takes as many entries as before.
