# A range whose clock was ahead kept a dead coordinator's locks

**Found by** a model-run test of exports.

**How it showed.** One node was paused while the other two lost power for 90 s, and one of those came back with a wall clock that had lost that time. Later, with all clocks right, a node was killed and restarted under load.
For 80 s, exports of the table got 503, and writes to the locked rows 504.

**Cause.** The cluster's time had left the outage out, but the paused node had counted it. Its transactions carried that count to the ranges, whose clocks never go back, and so stood still until the cluster's had caught up.
An attempt is stamped with its range's clock, and its age was judged by the node's, so none became a suspect. We found by reading that claims on keys did not lapse either.

**Fix.** While a range's clock is over a second ahead, its leader times each attempt from when it first saw it. While it is over 5 s ahead of the prepares, the range drops all claims once a second by the prepares' own times. A live claimant claims again. Old logs' prepares replay as they did.

**What was weighed.** A node could have sent no time that it had not lately been told. But an outcome is filed by the time that its command carries, and one that was filed too early would be dropped too soon.

**Test.** `upkeep.TestAnAttemptBecomesASuspectInTimeThoughItsRangesClockIsAhead` and `ranges.TestAClaimLapsesThoughTheRangesClockIsAhead`. On real nodes, exports and writes now work 2 s after the kill.

**Cost.** None while the clocks are right. A range whose clock is ahead still cannot tell that a holder has stalled, so [hot-key-504](hot-key-504.md) is not limited to 2 s there.
