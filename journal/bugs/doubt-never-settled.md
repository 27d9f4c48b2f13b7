# One wrong clock kept live exports at 503 with every node up

**Found by** a model-run test of [the fix for clocks that are behind](clock-behind-revives-lease.md).

**How it showed.** Two nodes of three returned from an outage, one with a clock that was behind, which left a doubt. The right one was killed, and the third started. From then on old and new exports answered 503.

**Cause.** The witness arrived in a new term. Its guess was ahead of the other node's count by the very outage that was in doubt, so the new leader raised that doubt a second time, for new leases too. No node had been absent both times, so none could settle it.

**Fix.** A witness may be ahead by the standing doubt without raising another. Its word is then logged as usual.

**Test.** `control.TestAWitnessThatReturnsInAnotherTermRaisesNoSecondDoubt` and `control.TestANewLeaderTakesTheStandingDoubtFromTheCatalog`.

## When no witness is left

One node of three is dead, one keeps running, and the third restarts with a clock that is an hour ahead. The exports of that moment answered 503 in the last hour of their leases, even after the dead node had been replaced.
At first the two live nodes see exactly what they would if the restarted one were right, and the other had been frozen with its clocks for an hour. Serving would then revive a lease, so the 503 is right for as long as they know no more.

**A wrong guess.** We had thought that a new node's wall clock could not help, since a guess is a difference between two readings of one clock, and a new node has no earlier reading. But the cluster can keep one for it.

**Fix.** The meta leader logs the *epoch*, which is the time of day at which the cluster's time began, whenever two wall clocks agree on it. While a doubt stands, the machine keeps the epoch from before.
When two clocks agree again, the difference is the time that was lost, and settles the doubt as a witness would. That happens when the wrong clock is set right, when a frozen node's is, or when a node joins. A cluster of one node goes by its only clock.
Clocks that agree on an earlier epoch have gone back, and settle nothing.

**Test.** `control.TestAWrongClockCostsNoExportWhenTheOnlyWitnessIsGone`, `meta.TestClocksThatAgreeAgainSettleADoubtThatHasNoWitness` and `TestADoubtWithNoWitnessIsSettledByClocksThatAgree`. The first one used to ask for no doubt at all, which would have revived leases. It now asks for the doubt, and for its end.
A second reader found that it also passed if the doubt was settled by ending the export. It now requires the lease to be whole.

**Cost.** A time of day in one command every 500 ms. The exports still answer 503 until two clocks agree, and for the first 4 s of the leader's term. A doubt from before any two clocks had agreed, as in the first seconds after an upgrade, still needs a witness.
