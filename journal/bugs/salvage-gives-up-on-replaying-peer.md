# A node gave up a range while its learner was still replaying it

**Found by** a model-run test of the store under damage, in [the fix](pair-state-block.md) that caused it.

**How it showed.** A cluster of two lost power, and a bit was flipped in the first node's saved states. Both were started together, and the table was down for good, though the second node had all of it seconds later.

**Cause.** The first node asked while the second was still replaying its log. That state was from before the point where the first node's log had been cut, so it was refused, and the range was given up.
Waiting alone would not cure that, since a learner may have the last entry without knowing that it is committed, and has no leader to hear it from.

**Fix.** The question now says where each log has been cut, which proves those entries committed. A peer that has such an entry and has not applied it records the commit, goes on to apply it, and says to ask again.
So does one that is replacing a replica at that moment. No range is given up until no peer says so.

**Test.** `replica.TestASalvageWaitsForALearnerThatHasYetToApplyItsLog`.

**Cost.** Such a start waits for the peer's replay, in steps of 5 s. A replica that did not know of the commit starts again from what it has saved.
