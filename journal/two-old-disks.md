# Two old disks stop a range, if any storage node saw them go further

## The problem

[The quorum rule](confirmed-replicas.md) outlasts one old disk. On five nodes, C was down, A and B took a write, and both were put back. The three made a quorum and served without the write,
though D and E had run throughout and had seen both logs go further. `3d4643c` had asked them.

## The rule

A quorum must share with every majority a voter that is not *doubted*. So one doubted voter changes nothing, and two stop a group of two or three.

A node's unconfirmed replicas are doubted until its witnesses have answered, and for as long as they are unconfirmed if one of those saw a Seq that the log lacks.

| Question | Answer |
|---|---|
| Who is a witness? | A storage node of the node's own roster and lineage. An export node or a leftover sees the same after a rollback on purpose, and must not stop that. |
| How many must answer? | For the tables, all but those that the meta leader has said to be down. For the meta group, which has no such word yet, enough of its voters to make the larger quorum, or all as before. |
| Can a power cut look like it? | No. A log shows a Seq only once it is synced. |
| What keeps the evidence? | A new run's frames raise the marks. So a witness keeps a mark that lies in a gap when it admits the peer, and the node saves what it has been shown. |
| When does it stop mattering? | Once all of the node's replicas are confirmed and no range is down, it saves that, and no earlier mark counts again. So a witness that returns late stops nothing. |

The rule only removes quorums, and so needed no new search of the model. `quorum.TestDoubtOnlyRemovesTheQuorumsThatCouldHaveForgottenACommit` tries every state of up to five voters against every majority.
We have not searched the protocol with two disks going back together.

## Options that lost

| Option | Against |
|---|---|
| A node that has gone back counts in no quorum | One old disk and a restart of one other node would need an operator, and so would one old disk after a power cut. |
| The meta leader's first briefing carries the mark | That leader may be the laggard, which saw nothing, and the meta group's own replicas would not be covered. |
| Only the round of questions at a start | It gives up after a second, so a paused witness would lose the write. |
| Heal from the third copy unattended | That copy cannot know whether it missed a write, since the other two were a majority. |
| A vouch confirms the two old disks | They would outvote a third copy that has everything. So the first vouch only ends the doubt, all three must vote, and the longest log wins. |

## The price

A range waits although its third copy has every write, or although it took no write after the images. Images of all nodes that were taken at different moments of a run can need a vouch too.
A node keeps its finding until all of its replicas have caught up. If it restarts before then and a second disk goes back, a range that had already caught up waits as well.

**A mistake.** The questions first went only by an open method, which takes no detour. So both ends of a cut link stayed doubted, and three nodes that lost power beside one such link did not serve until it was mended.
They now go by a members' method too, and `whole.TestAClusterWithACutLinkServesAfterAPowerCut` holds them to that.

## What no rule can tell

**Every witness is down.** C and the witnesses are down for long enough that the meta leader says so, and the rest are a quorum of the meta group. In one history, A and B lose power, and return with C.
In the other they are imaged at that moment, take a write that only the witnesses hear of before those go down, and are put back. Every running node holds the same bits in both.
A cluster must outlast the restart of a range's nodes beside a dead node that has no part in that range, so it serves in both.

**Nobody saw it.** Two voters acknowledge a write without any other node. If both go back before they have sent another node anything more, or that node loses power before it has saved its mark, the history looks like a power cut at the moment of the images.

The meta group itself hears only a quorum of its voters, since nobody can yet say who is down, and a cluster must start beside a dead node.

An independent, model-run check found that both proofs hold, and that they reach two more cases. It is enough that one of the two disks goes unseen, since that looks like one old disk beside a restart, which a range must outlast.
And a node that joined after the images is no witness until the roster has it, since it looks like the leftover of a rollback.

## What the proofs leave open

A witness has one mark for each peer. It sets the old one aside only when it admits that peer's new run, and only in memory. So it forgets if it restarts before it is asked, or if a briefing from the meta leader raises the mark first.
It then answers that it saw nothing. A rule could do better, by saving the mark that each new run overtakes, so this is the known issue witness-forgets.
`whole.TestAWitnessStillKnowsOfTwoOldDisksAfterItHasHeardOfTheirNewRuns` lost the write by a briefing in 9 runs of 9, and in none of 4 without that briefing.

Saving one overtaken mark for each peer would not be enough, since the peer's next restart overtakes another, and the witness cannot tell which of the two the log lacks. Two options have been thought through, and neither has been built.
A witness could keep the last Seq that it saw of each of a peer's recent runs. Or a briefing could carry each node's gaps beside its mark, so that the witness saves a mark that lies in one.

## A node that replaces its own process

A node that starts again for a bad block hands its confirmations to the next process, in memory. A model-run review found two holes in that.
It did so at every restart, even when it had just been told of a later run, and now does so only for a bad block. And any peer's answer was taken to show that no clone had run, though that peer may have been cut off with it.
Now the peer must serve, or the meta leader must still have been answering the old process.
