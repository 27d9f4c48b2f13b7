# A new leader could settle a lease before it knew of an outage

**Found by** `whole.TestOneClockThatIsAheadAtTheGrantLengthensNoLease`, which failed in about two runs of seven.

**How it showed.** A lease of 40 s was granted [under split clocks](lease-one-clock.md). All nodes lost power for a minute, in which the wrong clock was set right. The export was then served for another 40 s.

**Cause.** A leader proposes its first command before it has set its clock, so that command has no time and reports no gap. If most voters' heartbeats had already come, it did carry their wall clocks.
Those agreed, and the lease had crossed no gap yet, so it got one expiry: the present time of day, plus all that was left before the outage. Snapshots and the overlaps of rotated keys share that code.

**Fix.** A command that has no time settles no expiries. Every command that has one also carries its term's gap, which is applied first.

**Option that lost.** The leader could leave the clocks off such commands. But they are true readings, and the other rules that use them are sound.

**Cost.** Settling waits until the leader has set its clock. Logs from before version 5 have no such expiries, and replay as they did.

**Tests.** `meta.TestALeaderThatHasYetToSetItsClockSettlesNoLease` applies the two commands in that order.
