# A node that returned after a wrong vouch overwrote the only copy of acknowledged writes

**Found by** a model-run tester, in three trials on real nodes. The manual then said to copy the node's folder first.

## How it showed

C is down, and A and B take writes. A goes down, and B's disk is rolled back. An operator vouches for B and C, or they run with `--trust-disks`, so they go on without those writes.
When A returned, it took snapshots over its replicas, led against the other history, or applied that history on top of its own and panicked. An export node did the same.

## The cause

Raft takes two logs to match if an entry has the same index and term in both. After such a vouch, both histories use the same terms. A replica noticed only if an append happened to name one of its committed entries with another term,
and nothing at all was compared before a snapshot, a removal, or the sweep of a folder that had been set aside.

## The fix

A vouch is the moment at which a history may fork, so it is now recorded. Before it takes effect, the node asks every member, and makes a *waiver*: the Seqs that its log has skipped and no quorum has made up for,
and the members that did not answer. It has those that did answer save that. Waivers go on spreading with every report.

**No node admits a member that some waiver awaits.** That member compares its marks with the waiver. If it saw none of the skipped Seqs, it strikes itself off, and is admitted. Otherwise it is left behind before any Raft message has passed.
It answers 503 and says why. Once the cluster serves and can spare it, it rejoins empty and keeps its data as `outgrown-*`, by the path that a lone voter's old folder already took. `tidemark ranges rescue` reads the rows out.

- **A vouch waits until it would let the meta group serve.** Otherwise a vouch for one node would leave the witness behind, though nothing had forked and the witness could have healed the cluster.
- **A vouch hears the evidence first.** If a member shows that the disk went back, `--trust-disks` does not count, and an operator's word only accepts the loss, as it did when the evidence came first.
- **A second vouch confirms only the ranges that have no quorum without it.** Two old disks could otherwise outvote a running replica that has everything.
- **An export node that saw a skipped Seq is left behind even if it answers.** It saves its observers first, since they have no log.
- **A damaged node that a waiver awaits is never swept,** since it may not get to compare its marks.
- **A replica that is contradicted all the same** takes no snapshot and is not removed, and its node leaves in the same way. That is for forks without a vouch.

The model in `identity` calls the product's code. It has five nodes, two vouches, and any order of questions and connections, which come to 472 states. The histories meet if the vouch takes effect before the others are told,
if only the node that was vouched for refuses the witness, or if an export node counts as heard.

| Option that lost | Against |
|---|---|
| Stop the node at its first contradiction | With equal terms there is none, and with cut logs there is nothing to compare. It stays as the second line. |
| Treat a vouched start as a lone voter's, whose gaps every witness refuses | One old disk with `--trust-disks` would drive the healthy majority out. And only the old disk's node would be refused, not C. |
| Jump to a far higher term after a vouch | Each replica would need the history of its terms to judge a snapshot, and removals and sweeps would still compare nothing. |
| Stop the cluster when the witness returns, as release 0.3 did | By then the cluster has acknowledged writes of its own. |

## Mistakes on the way

- A node that struck itself from more than 128 waivers dropped the oldest before its peers had heard, and was never admitted. A test that vouches in a loop showed that.
- A witness that had lost `identity.json` did not know its id, so no waiver seemed to await it, and its data was swept. A model-run tester found that. It now also goes by the id that the meta leader names.
- The rescue at first read only the replicas that the store had. Ranges that had split off since the last flush exist only in the log, and their rows were left out.

## What it costs

A vouch takes effect after two rounds of questions, of which the first lasts a second if a member is silent. A member that missed a true vouch is refused once, and admitted at its next dial. No read or write does more work.
A witness is rebuilt from its peers, even if they turn out to have had all of its writes.

## What is left

- Waivers need cluster version 5.
- A witness knows only what its marks show, so it [keeps a copy of the entries that it discards](../discards.md).
- Two disks that go back unseen need no vouch. They [have since come to make waivers too](../late-witnesses.md).
- A witness that some range cannot spare waits with its data. The operator rescues its rows, gives it up, and recovers that range.

## Tests

`whole.TestAWitnessThatReturnsAfterAWrongVouchKeepsItsWrites` and the others in its file, `e2e.TestAReturningWitnessKeepsTheWritesThatAClusterWentOnWithout`, and `identity.TestNoOrderOfEventsLetsAVouchedHistoryReachItsWitness`.
The second, and `whole.TestAnExportNodeKeepsATrustedOldDiskFromMakingAMajority`, take the places of two tests that went with release 0.3's rules.
