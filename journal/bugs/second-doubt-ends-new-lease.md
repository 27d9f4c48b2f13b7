# An export lost the length of an outage that came before it

The doubts below have since been replaced by [one rule](../counted-time.md), which closes this bug.

Fixed in part. What is left takes a second outage or restart before the first doubt is settled.

**Found by** a model-run test of exports.

**How it showed.** Three nodes lost power for 40 s. Two returned, one with its wall clock an hour behind, which left a doubt. A partner made an export with a lease of 60 s. The wrong node was restarted with its clock set right, which raised a second doubt. The lease ended after 15 s.

**Cause.** Clocks that agree again, or a witness, show only the time that was lost in all. Each lease lost that much, up to its own doubt, even if the time had been lost before it began.

**Fix.** The catalog keeps each term's doubt as a part. A part is the gap between two clocks, of which one is right, so it was lost whole or not at all. If a run of parts adds up to the time that was lost, within 2 s, the later parts were needless, and cost no lease anything.
If no run does, each lease loses all that it may have, as before. If several do, the latest is believed, unless a node had counted through that gap. That node would have had to be frozen for exactly as long as an earlier clock was wrong.
Parts that add up to over a century, where doubts are capped, disprove nothing. We first drew that line at half a century, and a further test showed that a clock which came back at 1970 passed it.

**Test.** `meta.TestALeaseLosesOnlyTheTimeThatWasLostSinceItBegan`. On real nodes, the lease above now lasts 60 s, with 503 for the 4 s of the second doubt.

**Cost.** The catalog has up to eight more numbers while a doubt stands.

**What is left, and why.** Let a clock lose just the length of an outage, X, and be set right during a second outage of all nodes, of length Y. The two clocks say X and 0 the first time, and Y and Y + X the second.
They say exactly the same if the first outage took no time, the other clock was ahead by X, and that one was set right during an outage of Y + X. A lease that began in between has lost nothing in the first story, and X in the second.
Serving it would revive a lease in the second, so it loses X in both. `meta.TestALeaseLosesNothingWhenAClockIsSetRightInASecondOutage` shows that, and is expected to fail.

A lease also loses too much if no run of parts fits, or if a node that missed the first outage returns in a second, and the new leader goes by its clock. The cluster's time then leaps by the first outage too, for every lease.
The record of one random run on real nodes fits that: an export ended 40 s early. We have tried no fix. The leader could leave the standing doubt out of that node's reckoning, and then hear it as a witness.
`control.TestANodeThatMissedADoubtedOutageCostsNoLaterLeaseThatTime` shows it, and is expected to fail.
