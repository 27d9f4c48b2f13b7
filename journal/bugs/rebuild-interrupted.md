# Stopping a node during its rebuild ended ranges

**Found by** a model-run test of the operator's tools. The same test showed it on the meta group, as `rebuild-interrupted-meta`.

**How it showed.** Node 3 of three booted without its disk, and was being rebuilt under a new id. The operator stopped it. Some ranges answered 503 though the other two nodes were healthy.
When node 3 came back under a third id, they did so for good. It took 4 of 14 stops at unaimed moments. Our fault suite always let a repair finish before the next fault.

**Cause.** A repair added a learner, promoted it, and then removed the lost voter. In between the range had four voters, one of them dead, so its quorum of three needed the newcomer. The promotion
committed on the two old nodes alone, and the removal never could.

**Fix.** `AddVoter` promotes only if the other working voters are a majority of the larger group. If they are not, and the voter that is being replaced does not work, it removes that one first, once the learner has its copy.
The voters go from {1, 2, lost} to {1, 2} to {1, 2, new}, and two always suffice. Otherwise the newcomer stays a learner. The rule is in the range's leader, so it covers drains and moves for balance too.
Of two leavers the planner replaces first the one that is down.

**What was weighed.** Removing the dead voter before the copy begins is simpler, but a node that is only silent may return, and would be the second copy if another failed meanwhile.
Joint consensus needs a new kind of entry and of descriptor, and seemed to gain nothing here. [That was wrong](repair-drops-returning-voter.md), and it has replaced the step through two voters.

**A first version** refused at once when a voter lagged. The planner then drops the learner of a move for balance, so one slow moment would have wasted a whole copy. It waits 5 s first.

**Test.** `replica.TestNoStepOfARepairNeedsTheNewcomer` fails the newcomer after each change in turn. `replica.TestANewcomerStaysALearnerWhileAVoterThatStaysIsDown`,
`placement.TestOfTwoLeaversTheOneThatIsDownGoesFirst` and `TestANodeThatFailsDuringItsRepairTakesNoRangeWithIt`, which kills a real node five times in mid-repair.

**Cost.** A drain waits while another voter of the range is down, until that returns or counts as dead. No format changed.

A group of one voter cannot grow in this way, and needed [a joint change](growing-from-one-node.md).
