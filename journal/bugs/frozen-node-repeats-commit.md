# A node that had been frozen with its clocks applied transactions twice

**Found by** a model-run test of the core.

**How it showed.** One node of three was frozen with its clocks for 25 minutes. Dated transactions that waited on its connections had been repeated elsewhere, and it committed them again as it thawed.
Fresh ones that reached it then were committed, but a repeat 2 s later was applied again.

**Cause.** Until its next heartbeat, the node's copy of the time was as old as the freeze. So a late copy looked fresh. The range did refuse the attempt as overdue, but the next attempt dated itself by that veto, as it must for a range whose clock is wrong.
And on an idle range, an outcome was filed under the old time, and dropped by the next command. [The fix for frozen clocks](frozen-clocks.md) had made each batch of timestamps bring the deletions, but not the time.

**Fix.** Each batch brings the last time in the meta group's log, and a coordinator's time is never behind that. It checks a request's date once it has its timestamp, and before it commits or records a failure.
A freeze after that check leaves an attempt whose date is honest, which the range refuses.

**What was weighed.** Setting the node's own clock from the batch would have made it forget its reckoning, which a [doubt about leases](clock-behind-revives-lease.md) may still need. The leader's present time would be fresher than the logged one, but a new leader issues timestamps before it knows that.

**Test.** `txn.TestANodeThatWasFrozenAppliesNoDuplicateAgain`. On real nodes, the thawed one answered 409 in six runs of six, and every add was applied once.

**Cost.** A batch's answer is 16 bytes longer. A transaction with an idempotency key that fails its condition waits for the timestamp that it had already asked for.
