# A full first node left ranges stuck in their growth

**Found by** a model-run test of the fix for [growth from one node](growing-from-one-node.md), which had caused it.

**How it showed.** A lone node filled its disk, and two nodes were added. Up to 1% of the ranges then answered no read, with every node up.

**Cause.** A full node takes no entries for a range that has a majority without it. It counted that majority by itself, and in a joint change two newcomers are not enough.
So it handed such a range over, and then declined the entry that would have ended the change.

**Fix.** It asks the descriptor for the quorum. So do the last two places that counted by themselves, which only set a pace.

**Test.** `replica.TestAFullFirstVoterTakesEntriesUntilItsJointChangeEnds`.

**Cost.** None.
