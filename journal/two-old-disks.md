# Two old disks stop a range, if any storage node saw them go further

Export nodes, leftovers and late witnesses [have counted since](late-witnesses.md), which replaces the first and the last answer in this entry's first table.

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
| What keeps the evidence? | A witness keeps [a mark for each run](#what-a-witness-keeps), and the node saves what it has been shown. |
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

## What a witness keeps

At first a witness had one mark for each peer. It set the old one aside only when it admitted that peer's new run, and only in memory. So it forgot if it restarted before it was asked, or if a briefing from the meta leader raised the mark first.
A story lost the write by such a briefing in 9 runs of 9.

Now **a witness keeps the highest Seq that it has heard of each run of a peer, until that peer has made up for what it forgot in a later run.** A log only grows within a run, so if it lacks anything that the witness heard, it lacks one of these.
The witness judges nothing. It answers with all of them, and the node looks for each in its gaps. The marks go into the log within a second, and a peer that has caught up has only one.

| Option | Against |
|---|---|
| Save the one mark that a new run overtakes | The next restart overtakes another. The model finds that in six steps. |
| Keep a fixed number of runs | A node that fails at each start makes 64 runs in about three minutes. |
| Take whatever is older than those runs as forgotten | A cluster that has failed to start for a while would then look like old disks. |
| Briefings carry each node's gaps, and a witness saves a mark that lies in one | That is up to 2 KB for each node in each briefing, and the leader would have to save them with its marks. |
| Drop every mark below the Seq at which the peer last made up | The leader can have that Seq from one run, and its mark from a later run on an old disk. The model finds that in seven steps. So only a mark of the run that made up releases the earlier ones. |

The price is one mark on each witness, and one gap in the node's own log, for every start that ends before the node has caught up. Each is about 20 bytes.

**The node could forget too**, in two ways that we found only while writing the rule down. It kept its last 64 gaps, so that many starts pushed the telling one out. And it saved a gap in `identity.json` after the log had skipped it,
so a power cut between the two left no gap at all. The gap is now in the very record that skips, and stays until the node has made up for it. On a full disk, the first record that fits does both.

The model, in `identity`, calls the product's own code. It has a node, an image that can be put back or swapped with the disk, a meta leader and a witness, and any mark may go unheard.
In each of 144,874 states of three runs, the node finds its disk to be old exactly if it lacks a Seq which the witness heard, and has not made up for it. Four runs did not finish in the 15 s that we gave them.
The model takes runs to be numbered in order. A start whose clock is behind, and that no peer answers, can break that order, but the peers that know the later number refuse such a run.

## A node that replaces its own process

A node that starts again for a bad block hands its confirmations to the next process, in memory. A model-run review found two holes in that.
It did so at every restart, even when it had just been told of a later run, and now does so only for a bad block. And any peer's answer was taken to show that no clone had run, though that peer may have been cut off with it.
Now the peer must serve, or the meta leader must still have been answering the old process.
