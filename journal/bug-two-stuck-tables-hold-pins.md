# Two stuck tables held up a healthy table's exports
Still open in part: a table's first stuck attempt can take its whole time.

**Found by** a model-run test of the fix that lets a stuck pin give way.

**How it showed.** With two tables whose ranges did not answer, and a client asking for an export of each, an export of a healthy table took 13 s. With four it took 25 s, or got 504.

**Cause.** The time for which a pin may stall doubles whenever one gives way, so that in a slow cluster some pin ends. The stuck tables gave way to each other until that time was longer than a whole attempt.

**Fix.** The leader remembers which tables failed their last attempt. A pin of such a table gives way after the usual time if a request is waiting whose tables have not failed.
A limit for each table would have been simpler to state, but in a slow cluster every table would then have had to fail once.

**Test.** `control.TestTablesThatAreStuckTogetherStillGiveWay`. `control.TestATableThatGetsStuckBesideOthersGivesWay` is expected to fail.

**Cost.** None. A healthy table still waits 1.5 s for each stuck one that is ahead of it, and longer for one that has only just become stuck, which cannot be told from a slow one.
On real nodes the wait fell to 1.8 s with two stuck tables. With four it was 10.3 s at first, and then 4.9 s.
