# A restarted replica counts only once it is confirmed

## The problem

C is down. A and B take writes, and lose power. B comes back on an old image of its disk, and starts beside C. They are a majority, and neither has the writes.

Releases 0.1 to 0.3 tried to catch this when a node starts: peers remembered how far its log had come, starts left gaps, witnesses objected, and a node waited 3 s for silent peers.
That took about 1,900 lines, and [still lost the writes](bugs/old-disk.md) whenever the witness stayed silent for longer. That entry proves that no rule can both restart unattended without a dead node and survive an old disk.
Those releases chose the first. Release 0.4 chooses the second, and has no timeout in it.

## The rule

A replica starts *unconfirmed*. It is *confirmed* once it holds a committed entry that was proposed after it started. The flag is only in memory.

| Voters | A quorum is so many confirmed voters | Or so many of any |
|--:|--:|--:|
| 1 | 1 | 1 |
| 2 | 2 | 2 |
| 3 | 2 | 3 |
| 4 | 3 | 3 |
| 5 | 3 | 4 |

The larger set shares two voters with every majority, so one of the two remembers. Only confirmed voters confirm a read. Every change of voters is a joint change.

**Why an entry, and not a round of heartbeats.** The first design confirmed a replica that had the leader's whole log, once a larger set had answered the leader. That is safe with three voters, and loses a commit with five:
B votes for X, forgets it, and is confirmed by the old leader, and X then wins with B's forgotten vote and one more. The usual cure is a vector of every peer's latest run in every message.
An entry does the same job for nothing. X stood before the entry existed, so its log lacks it, and every quorum that X could gather has an honest voter that holds the entry and refuses.
Under load the entry would have been proposed anyway, and after an election the leader's first entry serves.

## The model

`internal/storage/quorum` has the arithmetic, which the product and the model both call. The model has terms, logs, learners, changes that take effect when they are applied, reads, the commit index in heartbeats,
answers that stay in flight after their sender has forgotten them, and late appends from a process that has ended. An image can be taken in any state and put back in any later one.

| Search | Terms | Entries | Rollbacks | States |
|---|--:|--:|--:|--:|
| A pair | 3 | 3 | 2 | 95,002 |
| Three | 3 | 3 | 1 | 783,046 |
| Three, with two disks going back in turn | 3 | 2 | 2 | 4,050,011 |
| Four | 2 | 3 | 1 | 575,735 |
| Five, of which three may stand | 2 | 2 | 1 | 6,570,162 |
| A split | 2 | 3 | 1 | 25,925 |
| A demotion and then a promotion | 2 | 6 | 1 | 3,641,747 |
| Two rival demotions | 2 | 4 | 1 | 22,889,152 |
| A swap | 2 | 4 | 1 | 26,211,089 |
| The survivor of a pair, where either or both are expelled | 2 | 4 | 1 | 1,100,089 |
| The same during a promotion | 2 | 4 | 1 | 2,998,566 |
| The same after a demotion | 2 | 6 | 1 | 3,947,581 |
| A survivor that stays alone | 3 | 5 | 1 | 3,802,761 |

None breaks an invariant. The larger searches take three minutes on one core. These are small bounds, and the model leaves out pre-votes, snapshots and Raft's flow control, which `replica.TestStormsWithOldDisksLoseNothing` covers.
That runs the real replicas through random crashes, cuts, lost messages, old images, splits and changes of members. It passed 1,200 seeds, and fails within 40 if unconfirmed answers count.
A split is modelled only as far as the question whether the new replica may begin confirmed. A new range that an image lacks is otherwise a replica that has gone back to its first state, which every search includes.

Each of these planted flaws gives a counterexample, in `TestEachPartOfTheRuleIsNeeded`. Those marked † were part of some draft.

| Flaw | What goes wrong |
|---|---|
| Plain Raft | The bug above. |
| Only votes wait | A deposed leader commits with the old disk's acknowledgement. |
| A replica is confirmed before it holds the entry † | With fixed members that is safe, since the others made a quorum without it. But its image may name old members, with whom it then makes a majority, or a pair whose survivor it takes itself to be. |
| Heartbeats confirm † | The forgotten vote among five, as above. |
| A voter gives the same candidate its vote again, as Raft does | A leader that forgot its term wins it twice, and writes other entries under the same numbers. |
| Votes that were sent to an earlier run count | They were given for a longer log. |
| An unconfirmed voter confirms reads | A deposed leader serves an old row. |
| A follower takes a heartbeat's commit index on trust, as Raft does | The image has an entry there that was never committed. With no entry there, Raft panics. |
| A voter is demoted by a simple change † | Entries just after the change are committed by the old majority, so they are not on both of the pair. |
| A voter is promoted by a simple change † | A member that has yet to apply it makes 2 of 2 with the old disk, and shares only that disk with the new majority. |
| A new range inherits its parent's confirmation † | The parent is confirmed before it replays a split whose other half it has forgotten. |
| Another replica counts the survivor's answer for the whole pair † | The survivor may have forgotten that answer since. |
| An expelled voter takes advantage of a later expulsion | Both halves of a pair go on. |
| A restarted survivor does not know of the expulsion † | Its old image and its old partner make 2 of 2. |

The model found two flaws after the argument on paper had seemed complete. Any replica could count the survivor's answer for the pair. And a restarted survivor at first only ignored its expelled partner,
so a third replica, in a joint change, could still count both of them. The survivor's answers now say with whom they must not be counted.

## How it is built

etcd's Raft has no hook for quorums, and a fork would have to be kept up for good. So `replica` stands between Raft and the answers.

- **Holding back.** An unconfirmed member's vote reaches Raft only once a quorum has voted. Its acknowledgement is cut down to the last index that a quorum has. Dropping it would have stalled Raft's flow control, and so the catching up.
  Raft's own vote and acknowledgement come back as messages after the sync, so they take the same path.
- **A follower that went back.** Raft never lowers its record of what a follower has. Removing and adding the member would reset it, but passes through a smaller group, which in a pair commits alone.
  A snapshot for every range would be far too much. So the leader begins a new term, which takes two round trips, and only in ranges where the follower has really lost an entry.
- **New replicas.** If each began unconfirmed, one node going down could stop a range that had just split, with no restart anywhere. So a confirmation names the keys that the range had after the confirming entry,
  and any later replica of those keys begins confirmed. So does any of a table that is newer than the node's first catalog. Ranges never merge, so no earlier run had either.
- **Sleep.** An unconfirmed replica wakes its group until it is confirmed.
- **A full disk.** A full follower used to decline entries while the other two were up. It now takes them when the leader says that an unconfirmed member makes it needed.
- **No quorum.** A leader that hears only a plain majority steps down, so that requests fail quickly and the range shows as down.

**A wrong guess: that a lone voter is a matter for clusters of one or two.** A lone voter confirms itself, so its node compares its log with its peers' before it starts. At first only the meta group's lone voter did.
But while a cluster grows, the meta group has three voters long before every range does. An image from that time elected itself in the other ranges, and served old rows in a healthy cluster.
The comparison is now made by a node that is any range's only voter, which it saves before that is so.

## Pairs and survivors

Two of three voters cannot confirm each other, so a silent voter is demoted to a learner. That brings back the groups of two which [an earlier fix](bugs/repair-drops-returning-voter.md) removed. The cure this time is that
the confirmed survivor of a pair has every committed entry.

| Option for letting it go on | Against |
|---|---|
| The meta group names the survivor for one generation of the descriptor | The two may be a generation apart, so both can be named. An old image of the survivor later pairs with its partner again. |
| The partner's whole node is given up | It throws away a disk that has been silent for only half a minute. |
| The survivor becomes a lone voter | Acknowledged writes are then on one disk, where plain Raft would have refused them. |
| **The partner's replica is expelled for good** | Chosen. It costs that node a snapshot of each such range. |

The survivor elects itself, and commits changes of members, but takes no command and confirms no read until a new partner has replaced the old. It becomes a lone voter only if there is no other node, or if it is the meta group's, which an operator's `give-up` lets go on.
Until a restarted node has had its first catalog, and so the expulsions, its unconfirmed replicas count in no pair.

## A survivor that restarts

A survivor's disk cannot show that it never had a new partner. So at first an unconfirmed one never counted beside its expelled partner, and a power cut just after an expulsion needed an operator, though every node returned.

The other nodes can show it. A follower saves the Seq of the leader's frame with the entries, and [keeps that mark](two-old-disks.md#what-a-witness-keeps).
So **a survivor counts beside its expelled partner once every storage node has admitted its run, and has said that it saw nothing which the log lacks.** The two then commit one entry, which confirms the survivor, and that goes on as before.

| Option | Against |
|---|---|
| The witnesses confirm the survivor, without its partner | The partner may have led, and have committed a write of which its saved mark shows nothing. |
| The meta group takes the ruling back | It cannot tell whether the survivor has used it, and the survivor may have forgotten. |
| The meta group records the new partner first | The same power cut then comes just after that record. |

The model has this as a second kind of rollback, which is possible unless some other node has saved entries from a frame that shows the image to be old, or has applied a change that the image lacks.
It undoes what the survivor committed by itself, which is never a new command. The four searches with a survivor then have 1,191,823, 3,235,386, 4,272,808 and 4,064,342 states, and none breaks an invariant. If followers save no marks, a term gets two leaders.
The first search did report a stale read, but that read had missed only an entry that was undone. The model has no observers, and export nodes are not asked.

**A mistake.** The rule at first changed nothing, because a survivor dropped every message of its partner's, and answered Raft in that one's name. It now does neither while it is cleared and unconfirmed.

## What else trusts a replica's disk

| Who | Why an old image is harmless |
|---|---|
| Previews | Only a replica that has led a term in this run gives one, of a commit that is already decided. |
| Pinned instants, served by any replica | An image holds a state that the range really had. It has the instant whole, or does not offer it. |
| Observers | They fetch only committed entries. A source on an old image looks like one that lags. |
| Leavers | A leaver waits until a majority has applied its removal, for the sake of their next election. No answer depends on that. |
| Replicas that the image still has, though they were removed | Their old members cannot make a quorum, and the node deletes them once it has the map. A later replica on that node has a higher id. |
| Ids of proposals, transactions and ranges | They are random in each run. Those of replicas, tables and nodes, and the oracle's ceiling, come from a replicated log. |

## What it costs

Three nodes on four cores of a busy machine, with 5,000 idle ranges, in one run of each build. A write is one transaction over 100 ranges. The times are in seconds from the start of the last process, which had been killed.

| | `3d4643c` | With the rule |
|---|--:|--:|
| One node restarts: a write through it; no range under-replicated | 0.3; 2.1 | 0.2; 1.9 |
| All three restart: the same | 2.6; 2.6 | 2.6; 3.0 |
| One restarts after another has been down for 30 s: a write | 2.3 | 6.0 |
| That other one returns: no range under-replicated | 1.1 | 5.9 |

The last row includes 5,000 promotions. A restart adds one empty entry to each range that keeps its leader, and a change of voters takes two entries where some took one. The cost to a steady write was not measured.

## Where this is less available than plain Raft

[A later entry](bugs/waits-for-operator.md) narrows the first case, and says how far each is forced. A process that [succeeds the last one](succession.md) has not restarted, in the sense of this table.

| Case | It ends when |
|---|---|
| A voter restarts while another is down and not yet demoted, or in the moment in which that demotion or a swap is still joint | The other returns, or an operator vouches. |
| A voter crashes after a damaged one was [given up](giving-up-a-copy.md#a-stop-at-the-same-moment), and before that is demoted | An operator vouches, since the damaged one never returns. |
| A voter goes down while another, which has just restarted, is still catching up | The same. |
| All of a range's nodes restart, and one stays down. In a group of five, two do. | The same. |
| A voter restarts while another is far behind, slow to sync, or cut off from the leader | Writes go on if the third has caught up and the leader is confirmed, but otherwise wait for the slowest of the three. |
| The same, but the other's disk has no room even for a vote | It has room, it is demoted, or an operator vouches. |
| After a power cut, a range waits for its last node and not its second | That node is up. |
| After a power cut, one of a range's nodes is cut from both of the others | A third node [carries its connections](#a-member-that-is-cut-from-both-partners), within a few seconds. If no node reaches both sides, a link returns or an operator vouches. |
| One of a pair is lost after the demoted voter has returned, and before it is promoted | The meta group expels the lost one, and the survivor promotes the learner. If the meta group is that pair, it takes `give-up`. |
| The same, and the survivor has restarted since it last heard its partner | The partner returns, or an operator vouches. |
| The survivor restarts after its partner was expelled, and before it has a new one | Every storage node is up, [the partner included](#a-survivor-that-restarts), or an operator vouches. |
| One of a pair is lost in [a joint change that replaces the other](bugs/pair-lost-in-joint-change.md) | The lost one returns, or an operator recovers the range. |
| Two voters of a range are [seen to have gone back](two-old-disks.md), even if the third has every write | An operator vouches. |
| A pair of a table's range has restarted, and the meta group is down | The meta group is back, without which no node serves in any case. |

## What no rule can reach

Each proof gives two histories in which every running node holds the same bits and gets the same messages. In the first the cluster must serve, so it serves in the second.

**Two disks of a range go back together.** C is down. In one history, all power fails, and all three nodes return. In the other, A and B are imaged at that moment, take more writes, and are both put back before all three start.
A cluster must serve after a power cut from which every node returns. The same holds if the second disk goes back before the first is confirmed, since the first then has nothing that the image lacked.
A group of five could outlast two such disks by waiting for all five, but it could then never restart with a node down.

**A lone voter goes back.** In one history, its power fails. In the other it is imaged at that moment, takes writes that no other node hears of, and is put back. It acknowledges a write without any other node, so none need know.
This covers a cluster of one, the writes that the second node of two has not yet been sent, and an image from before a node had peers, for as long as those are silent.

**A machine is restored with its memory, while the witness is silent.** C is cut off. In one history, B is paused, A fails for good, and B resumes as C's link returns. In the other, B is saved at that moment, A and B take writes, A fails, and B resumes from what was saved.
No process has started, and a cluster must outlast one failure and one pause. If A is up and is heard first, B simply catches up.

**The operator vouches for a disk that did go back.** Vouching exists to choose the first history of [the original proof](bugs/old-disk.md). If the witness returns, and its replica sees that the leader contradicts a committed entry,
it logs an error and ignores its group. We first took that to keep the lost writes on its disk. Three model-run trials on real nodes showed that it does so only for some ranges: in others the witness took a snapshot over its copy, led against the other history,
or applied that history on top of its own and stopped with a panic, as an export node did too. Such a witness is now [kept apart, with its data](bugs/witness-overwrites.md).

## What the proofs leave open

The proofs had an independent, model-run check. It corrected the third, in which C was down: C would then start unconfirmed, and the range would rightly wait in both histories.

The first and the third assume that every node outside the range is silent, or has gone back too. In a cluster of three that costs nothing, since two old disks beside a laggard are exactly a rollback of the whole cluster, which operators make on purpose.
In a larger cluster, the other storage nodes may have kept running, and have seen both logs go further. They cannot bring the writes back, but they [stop the range](two-old-disks.md).
For a group of five, not waiting for all five after a full stop is likewise a choice.

## A member that is cut from both partners

After a power cut no voter is confirmed, so a quorum is all three, and one of them must exchange Raft's messages with both of the others.
The transport passed calls around a cut link, but not one-way messages, since plain Raft can do without one follower. So the range waited for an operator, though every node ran and was heard.

**While a group has an unconfirmed voter, a third node carries the connections between those of its voters that cannot dial each other.** That node only copies bytes (`transport/tunnel.go`).
TLS and the hellos run from end to end, so a tunnel is one more path of the network. No rule of the quorum or the transport changed, and the model has nothing new to check.

| Option | Against |
|---|---|
| Send each message as a call by the detour | A trial served in 3 runs of 3, but it is unsafe. [A restarted survivor](#a-survivor-that-restarts) depends on no frame of an earlier run being delivered, and a passed call's sender is judged only when the route is probed. |
| The same, with the sender's identity and run judged at each delivery | That was the plan. It needs second copies of the rules for runs, versions and lanes, and a member that needs a snapshot would still hold the range up. |
| A tunnel for every cut link, in place of detours | It is the simpler rule, and would keep every replica current. But one node would carry another pair's writes and repairs for days, and going back to the direct link would break the calls under way. It was not built. |
| **A tunnel while a voter is unconfirmed** | Chosen. Calls under way fail when it ends, as at any broken connection. It stays until the voters are confirmed, even if the link has been mended. |

A peer must have been on a detour for 1.5 s first. Otherwise one that has just started could be found through a third node before the next direct dial.
The third node must take the dial of one end and be able to dial the other. A node that fails at that is dropped, and another is tried.

`whole/tunnels_test.go` has the cases, under load. In one, the meta group is parted too, only an export node reaches both sides, and the cut member needs snapshots. Both passed 12 seeds, and fail without tunnels. That one also fails if only live connections are carried.

**A wrong guess.** The plan took it that the cut voter would be demoted once the others were confirmed. It keeps its vote, since the meta leader still hears it. So each later restart of one of its partners needs a tunnel too, and gets one by the same rule.

## The rules at cluster version 6

Of the two voters that [a larger set](../docs/replication.md#restarted-replicas) shares with a majority, at least one must not be *doubted*. A node's unconfirmed replicas are doubted until the other nodes that are up have said how far they saw its log go, and stay so if one saw it go further.
So a range with two such disks [waits](two-old-disks.md).

A process keeps the last one's confirmations if that has left word of where its log ends, and enough of the peers' processes that it names still run and [know of nothing later](succession.md).
After a crash the word is a *marker* in `/dev/shm`, which no reboot outlasts. After an orderly stop it is a *farewell* on the disk, which each of those peers grants only once.

Two voters of three cannot go on if either has restarted without such a word since the third went down. They [wait](../docs/failures.md#ranges-that-wait) for the third, or for an operator.
To keep that rare, a voter that stays silent is *demoted* to a learner, which gets the log and has no vote, and is promoted again once it has caught up. The remaining pair can restart by themselves, since each has every write.
If one of a pair is lost, the meta group *expels* that replica for good, and the confirmed survivor serves again once it has a new partner. If it restarts before that, its old partner confirms it, once every storage node has shown that it has forgotten nothing.

In three zones, the one that has a single voter of the meta group also keeps a spare learner. While a zone is lost, two of its members [count together as one confirmed voter](tie-breakers.md), so that it can take the place of another that fails.

Every change of voters is a joint change, and a new replica votes only once no quorum would need it. So a lone voter gives two newcomers their votes at once, and a voter that is down is swapped for its successor.

In three zones, the meta group keeps [a spare learner](tie-breakers.md), so that a zone which returns can take the place of one that fails.

No timeout is involved in a confirmation. A range that is created while a node runs begins confirmed there.
