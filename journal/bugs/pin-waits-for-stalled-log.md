# A pin makes live requests wait for a leader's stalled log

**Open. Found by** a model-run tester, in 6 of 6 stalls on three nodes. Nothing is lost or wrong.

**How it shows.** A leader's log stalls for 1.3 s. With no pin, the longest write and point read of its range take 0.02 s. With one new export in the stall, both take 1.14 s. An export just before the stall does no harm (3 of 3).
In stalls of 4 s and 25 s, with pins all the time, reads waited 1.3 to 1.6 s and writes 2.0 to 2.2 s, until the leader had handed over. Some writes got 504. Snapshots, counts and rounds of a backup pin too.

**Cause.** A pin's `Seal` is sent as a structural command, like a split. Such an entry, and all that follow it, [wait for the leader's own log](../early-answer.md). Once the followers have committed it, reads need it applied too.

**Options.** None has been tried. A seal changes no span or member, so by reasoning point reads need not wait for it.

**Test.** `whole.TestNoWriteWaitsForAPinWhileTheLeadersLogStalls` is marked as expected to fail.
