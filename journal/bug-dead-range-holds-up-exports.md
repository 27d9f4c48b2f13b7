# One table's dead range delayed every other table's exports

**Found by** a reading of the pinner, and then shown by a model-run test of known leads.

**How it showed.** While one partner kept asking for a table with a range that had lost its majority, each export of a healthy table took 6 to 7 s.

**Cause.** Instants are pinned one at a time, since each is the oracle's ceiling, and a pin waited 8 s for a range that could not answer.

**Fix.** A request for a table with a range whose majority is on nodes that are down waits outside the queue, for up to 8 s, and then gets a 503 that names the table. A pin that is under way is given up as soon as the same is known, and its requests wait likewise.

**What was weighed.** Refusing at once is simpler, but a node that stalls for 2 s counts as down, and such requests used to succeed. Our first version did refuse the requests of a pin that it gave up, and `TestNoPinOutlivesItsCreator` caught that. Pinning several instants side by side would need another design of the oracle.

**Test.** `control.TestATableWithADeadRangeStaysOutOfTheQueue`. In the case that showed it, exports of the healthy table take 0.2 s.

**Cost.** While any node is down, each request for an instant looks through its tables' part of the range map.

**What is left.** A range that cannot commit although its nodes send heartbeats, as with two hung disks, still holds the queue for 8 s at each try.
