# One wrong clock kept live exports at 503 with every node up
Still open in part: a doubt whose only witness has lost its disk is never settled.

**Found by** a model-run test of [the fix for clocks that are behind](bug-clock-behind-revives-lease.md).

**How it showed.** Two nodes of three returned from an outage, one with a clock that was behind, which left a doubt. The right one was killed, and the third started. From then on old and new exports answered 503.

**Cause.** The witness arrived in a new term. Its guess was ahead of the other node's count by the very outage that was in doubt, so the new leader raised that doubt a second time, for new leases too. No node had been absent both times, so none could settle it.

**Fix.** A witness may be ahead by the standing doubt without raising another. Its word is then logged as usual.

**Test.** `control.TestAWitnessThatReturnsInAnotherTermRaisesNoSecondDoubt`.

## What is left

One node of three is dead, one keeps running, and the third restarts with a clock that is an hour ahead. The exports of that moment answer 503 in the last hour of their leases, even after the dead node has been replaced. New exports work.

The two live nodes see exactly the same if the restarted one is right, and the other was frozen with its clocks for an hour. Serving would then revive a lease, and we prefer the 503.
We weighed asking the wall clock of the new node. But a guess is a difference between two readings of one clock, and the new node has no earlier reading. It would side with a node whose clock was corrected during the outage, which is just the node that guesses wrongly.
`control.TestAWrongClockCostsNoExportWhenTheOnlyWitnessIsGone` is expected to fail.
