# A slow table's pins keep giving way to a busy one's

**Found by** a model-run test of the fix for [stuck tables](two-stuck-tables-hold-pins.md).

**How it shows.** One node of three was on a link of 20 Mbit/s, and a table took transactions of 2 MB, so its pins needed 4 to 8 s. Beside a schedule that pinned another table every second, 1 of 11 of its exports was made, and the rest got 503.
Without the schedule, 13 of 17 were. Nothing is lost or wrong.

**Cause.** The cluster made one pin at a time. A pin that had stalled for 1.5 s gave way to a table that had been quick, however often it had given way before.

**What was weighed.** A table that has given way for long could get one whole attempt. But a stuck table looks just like a slow one, so that brings back the earlier bug, in which healthy tables wait 8 s for a stuck one. A stuck range is the commoner fault.
Only pins that run side by side serve both. The difficulty is that a cut lets the oracle pass every lower instant, armed or not, so the quick pins need the lower ones.

| Option | Verdict |
|---|---|
| Leave the slow pin at the ceiling, and give later pins instants below it | A range takes a pin for ended if it is below the ceiling and not in its node's catalog. A node with an old catalog would drop such a pin at once. |
| Run all pins side by side, each with a lead of its own | Two slow tables keep passing each other, and a hundred tables would send their commands at once. |
| **Keep the turns, and arm a slow table aside, 32 ceilings ahead** | Chosen. Pins that are aside are cut in the order in which they began, so none passes another. |

**Fix.** A pin that stalls for 1.5 s while others wait marks the tables that have not answered as slow. If it has been cut, it just goes on aside. Otherwise it begins again with a lead.
It arms its slow tables first, and its others only once it has the turn again, since a range takes instants in rising order. So a snapshot of a slow table and a busy one holds up no export of the busy one.
If 32 other pins are cut first, the lead doubles. A pin that does not stall clears the mark. This replaced the estimate of each table's need, and its three rules.

**Test.** `control.TestASlowTableIsPinnedBesideOneThatIsAlwaysWanted` also bounds the busy table's wait at 2 s. `meta.TestPinsSideBySideAreCutOnlyAheadOfTheOracle` tries every sequence of five commands, so safety does not rest on the leader's turns.

**Cost.** A slow table can wait up to 8 s for a stuck one that went aside before it. A pin that goes aside uses 32 of the 33 million windows of timestamps that a float64 can hold, which for a stuck table is fewer in a second than a client that pins in a loop uses.

## A stuck range still delayed others

That wait was the known issue *stuck-range-delays-others*, together with a gap in the admission of writes.

**Pins.** A pin that is aside now waits only for the lower ones whose slow tables answered the last time. It passes any other, whose request begins again with a lead of 256, and then 512. Leads now [follow each table's need](stuck-range-delays-others.md#the-second-fix).
For that lead to help, later pins must be able to lie below it, which `OpenPin.Between` allows from cluster version 5. Until then a pin waits as before. A pin that is abandoned first lets the lower ones finish.

Our first attempt had no pin wait for another. Of three tables that needed 2, 4 and 6 s, and were always wanted, the slowest then took up to 20 s.

**Writes.** A transaction for a stuck range kept its place at its other leaders until it timed out. In the model, a leader that could commit 100 a second then committed 11.
A transaction now gives up its place at a leader that has answered a round which began half a second after one of its ranges fell silent. We compare with rounds, and not with the clock, since after a stall of all nodes every range would look stuck, and every window would open at once.

**Tests.** `control.TestASlowTablesExportDoesNotWaitForAStuckOnes`, `control.TestSlowTablesArePinnedBesideEachOtherAndBesideStuckOnes` and `admission.TestARangeThatIsStuckTakesNoPlacesAtAnOverloadedLeader`. The model of pins has the new command too.

**Cost.** Until a slow table has been pinned once, it looks like a stuck one, so other slow tables can make its first pin begin again. A table that was slow and then got stuck was still waited for once, which was [fixed later](stuck-range-delays-others.md).
A stuck table's request that is passed is refused after up to 24 s, and not 8. Each transaction makes a few more changes to maps under the lock of admission.
