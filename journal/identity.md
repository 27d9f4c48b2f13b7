# Who a node is: runs and rosters, in place of proofs that a folder is current

## The problem

Up to `3d4643c`, a node proved at its start that its folder was current. That took 1,899 lines in 14 files, with marks, gaps, hearsay of gaps, birthmarks of files,
counted moves, a three-phase vote on lineages, and saved objections and doubts. The main function had 106 lines that mixed calls, timers and disk writes.
About 55 of the 278 bug entries were in it. It still lost writes ([old-disk](bugs/old-disk.md)), and a model-run stress test found four more bugs:

| Bug | What happened | Cause |
|---|---|---|
| A replaced machine wakes | Every sound node saved an objection, and answered 503 for good. | The old store's mark was filed under its address, and held against its successor. |
| A move that was given up | The original exited with "has moved", and the cluster stayed down. | Peers saved the address of a copy that never ran. |
| A mistyped `--advertise`, put right | A running export node answered 503, and no log said why. | Each change of address was saved before it was checked, so the correction began a lineage. |
| A node returns after all that it knew have left | It waited for ever, though members called it. | It followed callers that had moved, but not callers that had joined. |

Three of the four have one cause: a node saved, and acted on, what a process that was not running as a member had said.

## The decision

A restarted replica now counts in no ordinary quorum until it has caught up, so an old image needs no detection. What is left is decided by `cluster/identity`,
which has no I/O and no clock. It takes one round of reports, and returns a verdict.

| Question | Rule |
|---|---|
| Who is a member? | A store whose id and token are in the node's roster. The catalog feeds that. A node that does not serve also takes later members from a peer whose roster agrees with its own. |
| Which process is the node? | Its latest run. A new run is refused while the old one still answers. |
| Has one node moved, or the cluster? | A node at a new address waits until the cluster serves or every storage node has answered. If all have moved, the first names a new lineage, and the others follow. |
| May a lone voter serve? | Not while a storage node runs that saw more of its log. |
| May an export node keep its observers? | Not if most storage nodes have gone back. |

Nothing that a peer says is saved as an objection. A wait lasts only while its cause answers.

### Two processes of one node

The quorum rule alone is fooled by a clone. B and its clone can both be confirmed, one with A as its peer and one with C, and each pair is then a majority.

| Option | Verdict |
|---|---|
| Each peer accepts one run at a time | It allows exactly that split. |
| The address decides | Two peers can resolve one name differently, and connections outlive a change of the name. It is kept only to protect an original from its copy. |
| The meta group registers each run | The meta group needs the same protection, and other nodes learn of the registration too late. |
| Each run names its predecessors | It needs no order of runs, but a peer that missed more restarts than the list holds would make a sound node start again. |
| **Runs are ordered, and each connection carries the latest known runs ahead of any later frame** | Chosen. |

These are the crash vectors of diskless crash recovery, kept by the transport, so that Raft's messages do not grow. The clone is confirmed only by a larger quorum that has answered its leader.
Each of those answers followed the news of the clone's run on some connection, so none of those nodes hears the original any more. A writer compares one number for each batch, and a restart costs about 50 bytes on each connection that is in use.

A run's number is above the log's own Seq, above all that the peers report, and at least the time of day in microseconds. A run that turns out to be too low is refused, and its process starts again with a higher one.
So a wrong clock costs a restart.

Peers must not forget a run that was confirmed. Otherwise a clone with a lower number could be confirmed too, and the original would outrank it when it woke. We first saved runs only in the identity, within about 0.1 s, which left that case to a wrong clock and two crashes.
Syncing the identity in each handshake would have kept peers from a node with a full disk. Instead the number goes into the Raft log's next record, at no cost. A run is confirmed by an entry that a majority has logged since, and every larger quorum has a member of that majority other than the node itself.
The log has no room for the random half of a run, so a number that does not come from the clock skips up to a million at random.

### Moves and clones

We had meant to require a flag, and the interface allowed for one. It was not needed. The old vote on a lineage had three phases because any node could propose, and a majority was enough.
With one proposer and every storage node, there is nothing to agree on. The price is that a dead node must be given up by an operator, which the quorum rule asks for anyway.
A search of every order in which two originals and three clones start, die and hear each other finds one lineage for the clones, and none for the originals.

A storage node follows only with the very Seq that the proposer saw. A folder that has run with the original since may have other entries under the same terms, and Raft would take the logs to match.

If a move is given up in the moment between the first node's decision and the others', that node stays in the new lineage alone. It is rebuilt from an empty folder, and nothing is lost.

### The founder's old folder

A folder from when a node was alone is a quorum by itself, and its terms collide with those of the real history. So it must never meet a real replica.

| Option | Verdict |
|---|---|
| Have `init` create three voters at once | It does nothing for a cluster that grows later, and the folder holds nothing during `init`. Not built. |
| A new cluster id and keys on growth | It breaks clients. |
| Gaps alone | Nodes that joined the old folder have no gaps of their own, which is why hearsay was added. |
| **Rosters, and gaps only for starts without a quorum** | Chosen. A lone voter admitted every member itself, so it never takes members from a peer. Two histories that gave one id to two stores never mix. A member that both know refuses a gap that holds its mark. |

If the real cluster serves, it gives the old folder up, and the node rejoins empty. The folder is kept as `outgrown-*`, since it may have taken writes.

## What no rule can tell

**A lone voter with no witness.** Take a node that was alone at time T, and an image of its disk from then. In one history it is switched off at T, and started later. In the other it runs on, perhaps with further nodes,
and is then started from the image while every node that saw it after T is silent. It has the same disk in both, and gets the same messages, so it acts the same. It must serve in the first, since nobody exists to wait for.
The same goes for the voter of two whose second was dead and empty at T, or has an empty successor, unless every such restart is to need an operator. A file's birthmark told a copied folder from an image in these cases, and told nothing of an image, so it went.

**Two grown histories.** Let new nodes join that old folder. In one history this is a mistake, and the first set of nodes is the real cluster. In the other, an operator went back on purpose, and the first set are leftovers.
Every disk and message is the same in both. A rule that stops one set therefore stops a healthy cluster in one of the two histories. The old code guessed by the time at which each had grown, and that was [strays-with-a-quorum](bugs/strays-with-a-quorum.md).
Now neither stops the other. They refuse each other's connections, and log that.

Both proofs had an independent, model-run check. It added that only a storage node counts as a witness. An export node may have seen more too, but it sees the same when every storage node is put back on purpose, and must not stop the cluster then.
That was a choice, and [has been reversed](late-witnesses.md): a lone voter now saves what any node shows, and waits for a vouch.
The proofs do not cover [the case of a clone with a wrong clock](#two-processes-of-one-node).

## New connections that take seconds

One run had found no service for four minutes after a full restart under thousands of clients, behind a relay that was slow to accept. Without a relay, 9,000 clients that reconnected at once on four cores
delayed seven nodes by 1.5 to 1.8 s, in three runs each of this code and of `3d4643c`. But a dial had 1 s to connect and 3 s to shake hands, and was then begun afresh. So if every new connection took longer, none was ever made.

Longer limits would delay the recovery from a cut, since the kernel backs its SYNs off. So a dial that times out now starts one patient dial of 20 s, and the quick ones go on beside it. A bulk dial is patient if the peer is connected.

## Wrong guesses

- We first let a run begin whenever no peer answered, and thought that enough. A copy with its original's `--advertise` could then begin during an outage, and keep the original out. A run whose address leads to another process now starts again.
- We first had an export node drop its observers when any storage node had gone back. One restored disk would have made every export node copy everything again.
- We first let a node that had been put back take new members from any peer that it knew, or that served. A model-run test put all three storage nodes back on purpose, beside a fourth that had joined since.
  An export node passed that one on, or it still seemed to serve for 4 s. It was admitted, led ranges with the other history, and an export had torn transactions. Such a node now learns members only from its own storage nodes, unless they have all left.
- We first dropped the count of a node's moves, and took a folder at an old address for one more old image. A model-run test moved three nodes one at a time, and then started the three old machines while the new ones were down.
  They made a cluster of old rows, and the real nodes exited for them. The count is back, but is now saved only as a run begins, so a copy that never ran leaves no trace.
- We first took only the meta group's sole voter to be alone. An image from the middle of a growth, when the tables still had one voter, served old rows in a healthy cluster. The rule now holds for the only voter of any range.
- We thought that a node which knows its own log to be short could simply catch up. Three logs that were all cut short then make a quorum. It catches up only beside whole ones.

## A node that a move leaves out

`TestARestartWaitsForNoNodeThatWasRemoved` failed in 5 of about 42 runs on a busy machine. The node that had been down waited for good, saying that the cluster had moved without its folder.
By our reading, its replicas had been rebuilt elsewhere, so the first node did not wait for it, and named the lineage 4 ms after starting, before it had reached that node. Only the logs that the lineage listed could follow it.

Such a node now follows, if it has a new address and has heard no mover's log go further than the move took it. Its log is then from before the move, and so has no entry that the original wrote since.
Following without its log was the first idea. But its marks make it a witness, and a rule that empties a storage node's folder would turn a wrong `--join` into a lost replica. It also follows [several moves](bugs/node-waits-after-moves.md).

## The rules at cluster version 6

A member is a store whose id and token are in the catalog. Each process is one *run* of its node, and members hear only the latest run that they know of. Every connection carries the runs that its sender knows ahead of any later frame,
so a quorum that has confirmed a new run no longer hears the old one. A clone of a folder and its original therefore never both count.

No quorum corrects a lone voter, or an export node whose cluster was rolled back. So each node numbers its log writes, and jumps ahead at every start. If a peer remembers a number that the node jumped over, the node's disk has been rolled back.

A vouch may pass over writes too. So before it takes effect, the node tells its peers which numbers it jumped over, and which members it has not heard. They admit none of those until it has found that it remembers no such number.
One that does is [left behind with its data](bugs/witness-overwrites.md).
Two voters of a range that restart together do the same. A member that remembers numbers which both jumped over [stops the cluster](late-witnesses.md) until an operator vouches.

A node with a damaged disk asks the meta leader to give it up, and [rejoins empty](../docs/nodes.md#replacing-a-node) once its ranges can spare it.
It believes that it was given up only if the leader has its token, since a cluster that merely does not know it may have been rolled back.
Before its store is set aside, and again before that is deleted, it [compares the numbers that it can still read](bugs/witness-unheard.md) with every storage node.

## Small files in a node's folder

| Path | Holds |
|---|---|
| `data/origin` | Its own inode and time of birth, which show whether the files have been copied. |
| `data/bad-block`, `data/condemned`, `data/removed` | Marks that a part of the store cannot be read, that none of the data may be used again, and that the node was removed while its disk was full. |
| `data/lease-timers`, `data/logged-endings`, `data/scrubbed` | What is left of each lease, which exports' ends have been logged, and how far the scrubber has come. |
