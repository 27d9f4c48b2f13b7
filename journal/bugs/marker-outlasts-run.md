# A marker outlasted a run that was vouched for

**Found by** a model-run tester, from a lead in [the fault runs](../fault-runs.md#retirements-markers-and-old-disks). Each of its two forms showed in 3 runs of 3.

**How it showed.** A crashed and was imaged, and B was cut off. A's intact disk ran on release 0.5, or on a spare machine, and was rightly vouched for. A and C acknowledged a write, and went down.
A then started from the image on its first machine, and B returned. The two served the old row, and took writes.

**The cause.** [A succession](../succession.md) rests on this: whichever quorum confirms a later line no longer hears the old one. A vouch needs no such quorum, so B never heard of the run in between.
On one machine that run replaces the marker. On another, in another container, as another user or on release 0.5, it cannot.

**A farewell had the same fault,** which we found by reading and then showed on whole nodes. A run that its witnesses have not granted leaves it unspent in every image.

## What can tell the two histories apart

In the first history A crashes, C dies, and A starts again beside B. The second is the one above. A's disk and memory and all of B are the same in both, and nobody else answers. Only the time that has passed can differ.

| Option | Against |
|---|---|
| A word needs all other storage nodes | It is then of no use, and every crash beside a dead node waits for an operator. |
| A vouch needs the word's witnesses | It is then of no use after a power cut that kills a machine. |
| The marker names its folder's inodes | The spare machine may run on a copy, and leave the first folder as it was. |
| The folder names its machine, and a vouch waits only on another | A clone has the same machine id, and a reboot looks like a move. |
| The word lapses, and nothing else changes | The vouch, the write and the rollback could all fit within its life. |
| **The word lapses, and a vouch waits until it has** | Chosen. |

## The fix

A marker lapses 10 s after its last renewal, by the machine's uptime. A farewell lapses 30 s after the stop, by each witness's own clock, since the machine may reboot. No wall clock is involved.
While some storage node may not know of a run, a vouch for it takes effect only once it has lasted for a marker's life, or for a farewell's if the folder has one that could still be granted. So a farewell now stays on the disk until it has been granted or has lapsed.

**A wrong guess.** At first every farewell stayed for its whole life. A power cut just after an ordinary restart then held a vouch up for 30 s, which `whole`'s episode of a power cut showed.

Earlier releases do not wait, so no word counts below cluster version 7. The run in between may have been theirs.

**What it rests on.** Uptime must go at about the right rate, as the fault model says. A machine that is paused with all of its clocks between a crash and the restart, while its disk runs elsewhere, is one that is restored with its memory.

**The cost.**

- A node that returns later than that, while another is down and not yet demoted, waits for a vouch. That includes every reboot of over 30 s during whose first 15 s another node dies.
- The same holds for every such restart until an upgrade from 0.6 is finished.
- A vouch, or `--trust-disks`, beside a silent node takes effect up to 10.5 s after the start, or up to 30.5 s after an orderly stop. The two lives trade this against the first cost. systemd's unit restarts a node after 3 s.

**The tests.** `doublefaults.TestAWordDoesNotOutlastARunThatWasVouchedFor` has both words, and each served an old row if the vouch did not wait.
`identity.TestNoSuccessorPassesOverARunThatWasVouchedFor` searches 95,173 states with runs elsewhere, vouches and time. It finds a fault if either word never lapses, if a vouch does not wait, or if it waits only for a marker.
`identity.TestNoWordFitsWhileAnEarlierReleaseCanRunTheFolder` has the version.
`whole.TestAClusterThatIsStoppedNodeByNodeKeepsItsVoters` now counts its 20 s from the farewell's lapse, and not from the vouch.

## The marker lapsed during the restart

**Found by** another model-run tester, in the fix above. Of three nodes, C went silent. Every table then waited for a vouch if A crashed, and twice more 0.8 s into its start, though it was started 3 s after each crash (2 runs of 2).
So it did if A was started 8.5 s after one crash (1 of 1). Release 0.6 served through the loop.

**The cause.** The lapse was judged only after the wait for the peers, which took 2.3 s beside a silent one, and a process renewed nothing until its store was open.

**The fix.** A process that finds a marker which fits and has not lapsed renews it, once. A run that is vouched for has lasted 10.5 s, so the marker still lapses unless the node is started on the first machine during that run.
That takes two processes of one node at once, and no lapse ever covered those: an original that is only cut off also renews its marker while its copy is vouched for.

| Option that lost | Against |
|---|---|
| Renew for as long as the start waits | It needs another loop. A start that waits for over 10 s is not an ordinary restart. |
| Renew only once a witness has answered | It needs a second way to ask the peers, since a round ends only when the silent one's time is up. |

**What stays forced.** A process that hangs for over 10 s, and is then killed, has let its marker lapse. To its successor that is the same as a crash 10 s ago, since which the disk may have run elsewhere.

**The tests.** `identity.TestARenewedMarkerPassesOverNoRunThatWasVouchedFor` searches 23,733 states with steps of 5.25 s, four runs, any number of crashes during a start, and no orderly stops.
It finds a fault if a lapsed marker is renewed, or if the node is started beside its run elsewhere. `doublefaults.TestAMarkerOutlastsTheStartsThatFindIt` has the late start and the loop.

`nodes vouch` watched the ranges for 20 s, and so could ask for a vouch that was about to take effect. It now watches for 40.5 s. Until the vouch takes effect, `status` still asks for one.

## An open lead

The same tester read that `VouchDelay` is zero beside a storage node that answers but is still starting, and so may never learn of the run. That process is no witness of any earlier word, but three export nodes could uphold a farewell without it.
Nobody has shown a loss from this, and the model has no export nodes. The likely fix is to count such a peer as unaware while the folder has a farewell that could be granted.
