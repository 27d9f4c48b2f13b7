# An export whose lease ran out in an outage came back to life

**Found by** two model-run tests, one of leases and one that checked its record of clients' requests.

**How it showed.** All nodes were down past a lease. If the new meta leader's first commit took over 2 s, because of a slow disk, a stall, or a node that had to catch up, the export was active again, with all of the lease that it had had left.

**Cause.** A new leader waited 2 s for a second node's idea of the time, but counted from its election, and took no heartbeats until that commit. The first heartbeat then settled the clock with one opinion, which was ignored.
All nodes adopted the last time in the log, and the outage was forgotten for good.

**Fix.** The wait begins with the first opinion. A node that has kept running is believed, since it has counted through the gap, and two that have restarted are believed if they agree. If the wait ends with neither,
the leases are [put in doubt](clock-behind-revives-lease.md), and not simply lengthened.

**What was weighed.** The clock could go on moving forward to the second highest opinion, for the whole term. But then two wrong wall clocks could end every lease at any moment, and the same clock decides when a transaction's outcome is forgotten.

**Test.** `control.TestANewLeaderSetsTheClock`, in the cases "however late the first report is" and "a clock that stays alone is doubted". The second replaces a case that had asserted the fault: that a lone opinion is ignored.

**Cost.** A field in the heartbeat.
