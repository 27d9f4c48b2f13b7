# A witness that could not run was never heard, and its data was deleted

**Found by** a model's reading of [the rule for late witnesses](../late-witnesses.md).

## A store that will never run again

**How it showed.** The storage nodes were rolled back while the only witness was off. That then started without its `identity.json`, or with a bad log. It was given up, the cluster served on without five acknowledged writes, and beside a lone voter their last copy was swept.
A node that had been removed before the rollback exited without asking anybody. One that was given up afterwards, and could start, was already heard.

**Cause.** Only a process that had opened its log compared its marks. Any other guessed from the waivers that awaited it, and a lone voter's await nobody.

**Fix.** **A store is heard before it is set aside, before its process ends, and again before it is deleted** (`identity.Hear`). It asks every storage node, and refutes what it can.
It is deleted only if it disproves no waiver, and could have done so if one were wrong. A waiver now also awaits the members that have left since its node started.

- The marks are read from every intact record of the log, past any damage. `identity.json` has a second copy, from the last minute or the last stop.
- The log keeps a hash of each member's token and lineage. Without that, a store that has lost its identity could stop any cluster that its `--join` names, since all have the same ids. Release 0.4 carries these as marks that it never reads.
- An export node's store also waits while two storage nodes are silent, or one is and another has gone back, since their ranges have yet to make their waivers.

**Cost.** A store whose log is damaged is kept as `outgrown-*` if two voters restarted without it, although they have most likely lost nothing. If its rebuilding needs that room, an operator must delete it.
A silent storage node delays a rebuilding by two seconds.

**Tests.** Those of `whole/hearings_test.go`. `identity.TestAStoreIsSparedOnlyIfNothingWasLostAndStopsOnlyAClusterThatLostSomething` tries all 256 combinations of eight facts.
`whole.TestAnExportNodeThatHasLostItsIdentityKeepsWhatARollbackHasUndone` required the cluster to go on without a vouch, which was this bug. Its successor requires the wait, and then the same kept rows.

## Strays whose founder is down

**How it showed.** Nodes joined an old copy of a lone voter, which then went down. They served on, although their `--join` named a running node of the real cluster.

**Cause.** A node dialled its `--join` only while it started or looked for the meta leader, and for 30 s after that.

**Fix.** Every 2 s a node greets the addresses in its `--join` that are no member's, and the members of any other history that has answered it. A node of the same cluster asks a stranger that greets it, and so refutes its waiver.

**A wrong guess.** We took the two `e2e.TestStraysStopWhileTheFounderIsDown…` of release 0.3 to show this. Restored, they passed without the fix, since they end within those 30 s. `whole.TestStraysAreHeardOutWhereverTheyReachTheOtherHistory` waits five minutes, and failed in 3 runs of 3.
The restored tests vouch for the two sound nodes, which restart without their third. [That is shown to be needed only in part](#why-the-sound-nodes-need-a-vouch), and `e2e.TestSoundNodesServeUnattendedWhileTheFounderOfStraysIsDown` has their first form, which is expected to fail.
One of them also let each stray be confirmed before the next restarted. It had no need to, and no longer does.

## Evidence that was still not used

The first fix left four cases, of which three are now mended.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A store had its rows, and had lost its log with its identity, or its log soon after a crash. | The marks were only in those two. | Before the store's manifest names new tables, all marks and names are copied to `store/marks`. So no row is on the disk without them. | Two more cases of `whole.TestAWitnessThatIsTooDamagedToStartStillShowsARollback` |
| A removed node started while its cluster was down. | It asked once, and ended. | It asks every second, until the cluster serves with nothing left to refute, or has stopped. | `whole.TestARemovedWitnessWaitsForAClusterThatIsDown` |
| A former member returned after 128 restarts. | A waiver that awaited only former members could be dropped. | It is kept for good. | `identity.TestAWaiverOutlastsAnyNumberOfRestartsIfItAwaitsAFormerMember` |

Each test failed before its fix. **A wrong guess:** the second passed at first, since the rig restarts a node that has failed, as systemd does. So that case only ever bit a node without a supervisor.

**Cost.** Each flush, compaction and import syncs one more small file, if the marks have changed. On a full disk the last copy stands. A removed node whose cluster is gone waits, and says why, where it used to end.
A member that leaves without being heard again costs about 200 bytes for good, for each node and each time that two voters restarted together in its absence.

**A gap in that fix.** A model-run tester cut the end off a witness's log. Such a node still runs, and it reported only what its log had, and then overwrote `store/marks`. So the cluster served old rows, where a witness with no log at all stopped it.
A log now takes back, as it opens, whatever later marks the store and the identity have. Both cases of `whole.TestAWitnessWhoseLogIsCutShortStillShowsThatTheOtherTwoWentBack` failed before, and the tester's script passes.

## What no rule can tell

Each proof assumes only that a node acts on the bits that it holds and the messages that it gets, and that a cluster which has lost no write must outlast one dead node. The last section, on the vouch, assumes otherwise.

**Strays that have no address of the other history.** The founder F is imaged while it is alone. In one history it is switched off then, and later starts, takes in two nodes, and dies.
In the other it first takes in two others and acknowledges writes, those stop, and it goes on from the image in the same way. The strays have the same bits in both. The real nodes were off for as long as F ran beside the strays, so no bit of either side depends on where the other is.
If the sides are on networks that meet only at F, the strays get the same messages in both, and must serve in the first. They stop once any node of the real cluster runs at F's address. `e2e.TestStraysStopOnceTheRealClusterAnswersAtTheFoundersAddress` shows that.
On a shared network, as in that test, nothing forces this: the sides could find each other by a broadcast or a common registry, which was not built. Neither could be relied on, so the case [is in the fault model](../forced-losses.md#b-strays).

**A witness that is silent, or whose evidence is destroyed.** In one history all power fails at the moment of the images, and the witness dies or loses its disk. In the other the cluster first takes writes and is put back. Every bit that is left is the same, and the first must serve.

### Why the sound nodes need a vouch

In the two tests, the founder F and the sound nodes A and B are killed together. A and B start again, and F's real folder never runs.
In a second history B is killed at that moment, and A is imaged. A runs on with F, and they acknowledge a write. Both are then killed, A is put back to its image, and everything else happens as in the test.
A and B hold the same bits in both. So do the strays and F's old copy, which date from before A and B joined, so every message is the same too. If A and B serve in the first history, they lose the write in the second.

Another model checked this argument. It holds only where the sides never meet, and there only for three nodes with no other witness, such as an export node.
It also rests on two choices of ours: that a cluster must survive a rollback which nothing detects, and that a node keeps no state outside its disk.
[An earlier entry](old-disk.md) takes the same two histories, assumes instead that a cluster must restart unattended with one node dead, and concludes that A and B serve. Release 0.3 did. No rule can have both, and release 0.4 chose to wait.

Where the strays reach A and B, the argument does not hold. They then know that an old copy of F has run, and a second rollback would be beyond the fault model. That wait is an open part of [waits-for-operator](waits-for-operator.md), and no fix was tried.

## A witness that comes after 128 restarts

**How it showed.** No waiver awaits a store that joined after the images, or that watched a lone voter. A node kept only 128 such waivers, so after that many restarts the store had nothing to refute.

**Fix.** A presumed waiver that is dropped now leaves its gaps, and its fellows', to the earliest that is kept of the same node. A gap takes 16 bytes where a waiver took about 200, and no format changes.
Beyond 1,024 gaps the earliest are joined, so the record is bounded and still holds every Seq that was skipped.

**Cost.** Both steps can only stop a cluster that would have gone on. A store that was away for over 1,150 restarts of a node stops it until a vouch, though nothing may be lost. So does one that saw each of two disks go back, at different times, and was then away for 128.

**Tests.** `identity.TestAStoreThatNoWaiverAwaitsIsHeardAfterAnyNumberOfRestarts`, which was expected to fail, and `identity.TestAStoreThatJoinedAfterTwoImagesIsHeardAfterAnyNumberOfRestarts`.

## What is left

These are [not shown to be forced](../forced-losses.md#c-a-late-witness). In each, the data is kept and the node says so, but the cluster is not stopped. Each has a marked test.

| Case | Why | Test |
|---|---|---|
| The images are from before the upgrade to version 5 was finished. That is so whenever a witness's log was last written by release 0.4. | A node makes no waiver at version 4, so there is none to refute. | `whole.TestAWitnessShowsARollbackToImagesOfVersionFour` |
| A store has lost all three copies of its marks, but not its rows. | Its rows could be compared with the cluster's, which was not built. | `whole.TestAWitnessThatHasLostEveryMarkKeepsItsRows` |

**Two tries at the first case.** Both made waivers at version 4 too, and both then stopped the cluster in its test. They were also run on real nodes: two of three storage nodes were upgraded, all lost power, and an export node of release 0.4 came back late.

1. With waivers as they are, that export node was shut out for the 25 s that we waited. A waiver awaited it, and release 0.4 cannot answer one.
2. With waivers that await nobody at version 4, it came back. We did not keep this, since it sends version 5's messages at version 4, against [the rule for formats](../../docs/versions.md#changing-a-format).
   By our reading, nodes of 0.4 would serve on beside the stopped ones. They also do not report what they have made up for, so two disks that went back in turn could stop a sound cluster. Nor does it help if the images start release 0.4 itself, or if the witness's log has no names.

Refusing to run at version 4 was weighed too. The folders of release 0.4 would then not open, and images that start 0.4 itself would be no safer.

Nothing was built for the second case, or for finding strays by a broadcast. Such a store has no identity left, and comparing its rows would miss any that the cluster has written since.

### One rule for all three

We looked for one while the case of 128 restarts was still open, as the third, and built none. This is reasoning from the code, and it does not show that any case is forced.

| Rule | What it would end | Why not |
|---|---|---|
| A store that must be kept stops the cluster until a vouch. | All three, since each store is already kept. | A store is also kept when nothing was lost, as when its log is damaged and the two other voters have restarted. A power cut and one bad block would then stop a sound cluster. So could a stranger's store that has lost its names. |
| Every range keeps for good the index at which each term began, and a returning store's applied term and index must be among them. | The second and third, since that evidence is stored with the rows. | A cluster that has gone back uses the same terms again, so terms would have to skip as marks do. It is a new format for every range, to be carried through splits and deletions, and images of version 4 would still lack it. |
| No waiver is ever dropped. | The third. | Every report carries all of them, so a node that restarts every 5 s would add about 3 MB a day to each. A file of gaps that only its own node reads would do, but is one more case. |
