# A test's own client used up the time that it gave the cluster

**Found by** CI, where `whole.TestANodeThatMissedATrueVouchReturnsWithItsData` failed with "no transaction across the tables has committed in 20s". It then failed 5 times in 1,163 runs.

**Cause.** The test was wrong. In the three failures that we read, the meta group had a leader within 4 s of the vouch, and in the one that we followed other clients committed from then on.
The probing client tries the nodes in random order, and waits a second longer after each timeout. Two of four machines were off, and it chose those four times running: 3, 4, 5 and 6 s.

**Fix.** The probe always waits 1 s for a machine that was off when it began. The limit, the workload and the seeds are the same, so the cluster must still commit within 20 s. The test then passed 1,980 runs of 1,980. The fault suite's clients are as they were.
