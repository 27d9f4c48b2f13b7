# One wall clock that was behind hid an outage

The doubts below have since been replaced by [one rule](../counted-time.md). That entry has the proof of [what is left](../counted-time.md#what-no-rule-can-tell).

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** All three nodes restarted after an outage that had outlasted a lease, and one had a wall clock that was an hour behind. The export was served again in four tries of six.

**Cause.** The leader settled on the lower of the first two opinions. That guards against a clock that is ahead, and trusts one that is behind. We had described it as the second highest of all.

**Fix.** Two wall clocks count only if they agree within a second. Otherwise the leader waits for another node, for up to 2 s.

If two nodes disagree and the third stays away, nobody can tell which is right. The higher time may end leases for nothing, and the lower may revive them. So the cluster does neither (`meta/doubt.go`). Its time goes by the lower clock,
and each lease that exists is marked with the difference. An export whose lease has run out by the higher clock answers 503. The first absent node to return is a witness: its reckoning is logged before it is told the time,
and the marked leases lose as much as two clocks say they have lost. The marks are in the meta group's state, so they survive failovers.

**What was weighed.** The witness could have moved the cluster's time forward. But that would have cut short the leases granted meanwhile, and forgotten recent transactions' outcomes early. Waiting for the third node before serving anything would have let one wrong clock stop a cluster that has a majority.

**Test.** `control.TestANewLeaderSetsTheClock`, `meta.TestALeaseInDoubtIsNeitherServedNorEndedUntilAWitnessReturns` and `meta.TestAnExportInheritsTheDoubtOfItsSnapshot`. On real nodes, with one away and one clock two hours out, the export answered 503 and new exports worked. When the third returned, it answered 410 if the clock had been behind, and was served if it had been ahead.

**Cost.** New fields in disk format 3. After a restart of all nodes, a cluster whose clocks disagree starts up to 2 s later. If the witness never returns, a doubted export answers 503 until [two clocks agree](doubt-never-settled.md#when-no-witness-is-left).

## One node, two nodes, and a frozen one

A cluster of one node still believed its wall clock, and a second reading of the rules found three more ways to hide an outage.

| Case | Fix |
|---|---|
| The process restarts, and the wall clock is behind | A node saves how the cluster's time stands to its machine's uptime, with the id of that boot. On the same boot, the uptime is the least that has passed. |
| The machine restarts too, and every clock is over a minute before the last logged time, as after a dead battery | Such a clock is known to be wrong, and shows nothing. Every lease that exists is in doubt. |
| A cluster has only two members, and they disagree | The higher clock was dismissed, since no witness was absent. It now leaves a doubt. |
| One node was frozen with its clocks through the outage | Its short count beat two right guesses. A count that no other node confirms now leaves a doubt about any higher guess. |
| A second doubt arises while the first stands | A witness of the second cleared both. Only a node that was absent both times may do so. |

We first meant the uptime to replace the wall clock, which would also have saved leases from a clock that is ahead. But a node that is stopped before its virtual machine is paused, as the manual advises, has a short uptime and a right wall clock. So the guess is the higher of the two.

**Tests.** `TestALoneNodesClockThatIsBehindRevivesNoLease`, `node.TestUptimeIsTheLeastTimeThatARestartCanHaveTaken`, `meta.TestOnlyANodeThatMissedEveryDoubtedOutageIsAWitness`, and new rows of `control.TestANewLeaderSetsTheClock`.

**Cost.** One more field in `identity.json`. The exports of a doubt that has no witness answer 503 until the clocks are set right. New exports work.

## What no fix can reach

A lease is counted too short only if no clock that the deciding nodes have saw the time pass. Take two runs of one node. In the first, the machine is off for a minute. In the second it is off for a day, and its clock loses all but a minute of that.
The disk, the clocks and the requests are the same in both, so the node must answer alike. It has to serve in the first, since exports outlive a loss of power. The same holds when a majority of the meta group is frozen with its clocks, and wakes before it hears from the rest.
Only an outside source of time could tell the runs apart, and Tidemark needs none.
A lone node whose clock is ahead likewise ends leases early. A cluster of three or more whose nodes are all up, and all disagree, has several wrong clocks, and takes the second highest.

We looked again once the cluster [kept an epoch](doubt-never-settled.md#when-no-witness-is-left). If the wrong clock is later set right, the epoch moves forward by the time that was lost, and that could be taken from the leases.
But the export has been served by then, so the promise is broken all the same. And a clock that is set wrong moves the epoch in just the same way, so one such step would end every lease of a healthy cluster of one node. We left it.
