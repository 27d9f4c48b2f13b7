# A bad block on the first of two nodes was never mended

**Found by** a model-run test of the fix for [growth from one node](growing-from-one-node.md), which had caused it.

**How it showed.** One bit was flipped on the only voter of a cluster of two. Reads of that block failed, and after two nodes were added, its range still had one voter. With two voters the same bit had healed.

**Cause.** The learner had a sound copy, but could not lead, and a snapshot was read only from voters. So no second learner could get a copy.

**Fix.** A damaged lone voter promotes its learner at once, and then hands over as any damaged leader does. The range needs that node anyway. A learner that has caught up also serves as a source around a bad block.

**Test.** `replica.TestADamagedLoneVoterHandsOverToItsLearner` and `placement.TestADamagedLoneVoterGivesItsLearnerAVote`.
A damaged lone voter has since come to keep its vote, which `replica.TestADamagedLoneVoterServesFromItsLearnersCopyAndKeepsTheOnlyVote` tests in their place.

**Cost.** Such a cluster needs both nodes until it has a third. So [the promotion was later taken out](mended-pair-needs-both.md).

If a write is the first to meet the block, the voter is first [mended from its learner](bad-block-on-every-replica.md).
