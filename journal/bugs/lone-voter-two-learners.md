# A lone voter that had lost both its learners never started

**Found by** looking for the reason why `TestTheVoterOfTwoStartsBesideAnEmptyPartnerAndADeadOne` had once failed, and been given two sleeps.

**How it showed.** Without the sleeps, that test failed in 2 runs of 8. The second node of two was dead, a third had joined and then lost its disk, and the first waited for a witness for good.

**Cause.** There were two. The test waited for any node to be saved as holding nothing, and a newcomer is saved so for a moment. It then restarted the voter while the dead node still had replicas,
and a voter rightly waits for its only witness. The manual's way out is an empty node at that address, but that worked only with exactly two members. With three, nothing let the voter start, though it had every write.

**Fix.** The test waits for the dead node's own id, and has no sleeps. A node saves whether it is the meta group's only voter, and if so starts once a new store answers at the address of every other storage node.

**What was weighed.** Any node could start beside nothing but empty stores. One of three voters gains nothing by that, and would run on a disk that the two unmounted ones might have shown to be old.

**A wrong guess.** The first form of the new test passed without the fix, since it too stopped the voter while the newcomer was saved as holding nothing.

**Test.** `TestALoneVoterStartsOnceBothItsLearnersHaveEmptyDisks`.

**Cost.** The identity has one more field.
