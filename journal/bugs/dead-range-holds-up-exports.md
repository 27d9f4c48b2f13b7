# One table's dead range delayed every other table's exports

**Found by** a reading of the pinner, and then shown by a model-run test of known leads.

**How it showed.** While one partner kept asking for a table with a range that had lost its majority, each export of a healthy table took 6 to 7 s.

**Cause.** Instants are pinned one at a time, since each is the oracle's ceiling, and a pin waited 8 s for a range that could not answer.

**Fix.** A request for a table with a range whose majority is on nodes that are down waits outside the queue, for up to 8 s, and then gets a 503 that names the table. A pin that is under way is given up as soon as the same is known, and its requests wait likewise.

**What was weighed.** Refusing at once is simpler, but a node that stalls for 2 s counts as down, and such requests used to succeed. Our first version did refuse the requests of a pin that it gave up, and `TestNoPinOutlivesItsCreator` caught that. Pinning several instants side by side would need another design of the oracle.

**Test.** `control.TestATableWithADeadRangeStaysOutOfTheQueue`. In the case that showed it, exports of the healthy table take 0.2 s.

**Cost.** While any node is down, each request for an instant looks through its tables' part of the range map.

## A range that is stuck while its nodes are up

Such a range still held the queue for 8 s at each try, and its large transactions kept their places in the gate that all tables share.

A pin that no range has answered for 1.5 s now gives way, if a request for other tables is waiting. Its own requests go to the end of the queue. A fixed limit would have had all pins of a slow cluster give way to each other for ever, so the limit doubles each time, and then follows the last pin that succeeded.
Probing a table before it is queued was the other way. It would have cost every pin a third broadcast, and would have missed a seal that waits for an undecided transaction.

A node also notes the ranges that leave its commands unanswered. After two such failures in a row, of over 2 s each, a range's work goes to the gates for ranges that are down. Any answer ends that, so a range that is only overloaded does not count.

**Tests.** `control.TestAStuckRangeHoldsUpNoExportOfAnotherTable`, `control.TestInASlowClusterPinsDoNotGiveWayToEachOtherForEver` and `route.TestARangeThatAnswersNothingCountsAsStuck`. None of them has real nodes, because a hung disk now counts as a node that is down.

**Cost.** Another table's export still waits for up to 1.5 s, or longer just after a slow pin. A pin that gives way is done again from its start.
