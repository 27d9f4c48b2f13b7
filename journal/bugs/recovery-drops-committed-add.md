# A recovery leaves out an add that follows a guess

**Found by** a model-run tester. It is open, and no fix was tried.

**How it shows.** A transaction across ranges with a condition on row K and an add to row S is refused. Another adds 1 to S. K's block goes bad before a flush, and after the recovery S lacks the 1. The plan names S, and the pending file has the right value.

**Cause,** from reading. The refused prepare passes in the replay, and no abort follows it. The later add shares its lock and waits behind it. The rebuild drops that waiting write, and the replay has not marked S as unsure. Marking every key that is still locked by a guess, and has had a later command, might cure it.

It showed in 5 of 5 runs on real processes. There is no test yet: the same story on one simulated node kept the add.
