# `ranges recover` promised that nothing was lost

**Found by** a model-run tester. A model's reading of the code found the stale survey.

**How it showed.** Two members of a range were given up, and the third was down and behind. The command said to start that one, "and nothing is lost". The recovery that was still needed lost 20 acknowledged rows.

**The cause.** It said so of any node that it waited for, even an observer. It could also plan from a survey of the replicas that was up to 15 s old, and so leave out a node that had returned since.

**The fix.** It gives that assurance only if the nodes that are left make a majority of sound voters in every range that cannot serve. Otherwise it says to keep the disks of the nodes that are gone.
A survey counts only if the nodes and those ranges are as they were when it began. A shorter life would not have done, since a survey itself can take minutes.

**Tests.** `recovery.TestNothingIsLostOnlyIfTheNodesThatAreDownWouldMakeAMajority` and `recovery.TestASurveyIsOutOfDateOnceANodeHasReturnedOrARangeHasChanged`.
