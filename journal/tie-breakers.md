# Two members of a lost zone break a tie together

## The problem

Zone B is out, zone A fails too, and B returns. Plain Raft would serve from B and C. Release 0.5 stopped every table, in 9 runs of 9 on 3, 6 and 9 nodes.

The tables' ranges were not the cause. Each was a pair in A and C, whose confirmed survivor goes on once the meta group has expelled its partner.
But the meta group had two voters in A, two in C, and one in B to decide between them. That one had restarted, so it could not count: it may have gone on with A, and been put back since.

## The rule

**While a zone is lost, the meta group stays in a joint change between two of that zone's members, and the two count as confirmed if both answer.**

A quorum of that change is three of the other four voters, or two of them with both of B's. Two such sets that share none of the four share both of B's, and one of those two disks remembers.
Raft itself already counts those majorities, and asks all six for their votes. So the rule is a few lines of `quorum`, and no answer is given in another's name.

- **A tie begins with an entry of its own,** proposed once the change has been applied. Until then, an entry may still commit with B's first voter alone.
- **It ends for a replica as soon as that has the entry which ends the change,** committed or not. So a leader proposes that only when it has a confirmed majority.
- **The zone that has only one of the five voters keeps a spare learner,** since a node with no replica can store no vote.
- A node of B knows nothing of the tie when it returns. It learns from the confirmed voters' reports that it has heard [enough witnesses](two-old-disks.md).

## The model

`quorum`'s model has a tie of four members, in which one voter stands for each of A and C.

| Search | States |
|---|--:|
| The tie begins | 1,339,956 |
| It ends | 4,153,039 |
| Any member may stand | 4,368,499 |

None breaks an invariant. A committed entry is replaced if the tie begins with the joint change, or if it lasts until its end is applied. One search of both ends together had not finished after four minutes.
For the real six members, a test tries every two quorums. The planner's own search covers every order of failures in six shapes of cluster.

## Options that lost

None of these was built.

| Option | Against |
|---|---|
| Six voters, two in each zone, that are never demoted | Any two zones are then a quorum, whoever has restarted. But one more machine that fails beside a lost zone would stop the cluster, which is likelier than a second zone's loss. |
| Nine voters | Every transaction's verdict would go to nine disks, and six nodes have no room for them. |
| An export node decides | Export nodes never vote, and a cluster may have none. One disk is not enough in any case. |
| Half of four voters go on, and answer in the others' names, as a pair's survivor does | It needs a new arbiter with a record of its own, where the logs of two members already are one. |

## What it costs

With three zones of two nodes or more, the meta group has a sixth replica, which is sent every entry. No write waits for it.
In the sequence above, writes go on 17 to 18 s after B's return, on six nodes and on nine, in virtual time. That is the 15 s after which A's replicas are expelled.

## What is left

**Three nodes still need `give-up`,** here and when a machine dies long into another's reboot. A and C are a pair, and are cut in two. B lets A go on, and they commit a write. B is put back, and meets only C.
C and B then hold what they would if A had died, so at most one of A and C could be allowed to go on with B. That assumes only the fault model, and no fourth node. An export node could be B's second, which was not built.
The same goes for a lost zone that has only one storage node. And a second zone that fails within 15 s of the first finds no tie yet.
