# One wrong clock can lengthen a lease

**Found by** a model's reading of the code. It is open.

**How it shows.** One node of three is down, and another's clock is 50 s ahead when a lease of 40 s is granted. All three lose power for a minute. The export is then served, with its right bytes.

**Cause.** With two clocks that differ, the leader cannot tell which is right, so it [gives the lease both expiries](../counted-time.md#the-rule). After the outage, the time of day lies within the later of them.

**What would fix it.** Taking the earlier expiry would let one clock that is behind end every export. The leader could settle the expiry once a third clock is heard, but in this case none is before the outage. No fix has been tried.

**Test.** `whole.TestOneClockThatIsAheadAtTheGrantLengthensNoLease`, which is marked as expected to fail.
