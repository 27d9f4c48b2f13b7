# A disk that went back made a majority with a stale node

The rules below have since been replaced by [confirmed replicas](../confirmed-replicas.md), and some of the tests with them. What is still open is in [witness-unheard](witness-unheard.md).

**Found by** a model-run test of the operator's tools. It was a known limit, which [the first design](../old-disks.md) accepted.

**How it showed.** C stopped. A and B took 100 writes, and lost power. B came back with its log cut short, or with its files as they had been before, and started with C. All 100 rows answered 404, also after A had returned.

**Cause.** Only a peer's mark could show that a log had gone back, and the one peer with that mark was down. When A returned, nothing compared its marks with what B had done. Raft answers an append
below its commit index as if the logs matched, so A became a follower of a history that lacked its committed entries.

**Fix, for what can be told.** A log that is [cut short, or older than the identity](missing-log-served.md), is noticed by B alone. So is [a restored folder](chmod-blocks-restart.md), even one that is copied back in place.
A node that has once been told that it went back marks its folder, so that it cannot pass at a later start while the witness is down.

**Fix, where some other node knows.** Two more cases lost writes although a witness could have been asked.

- B and C started as soon as they had heard each other, even if A was only a moment behind them. A storage node that hears no serving peer now waits 3 s for those that are silent.
- Export nodes get every mark from the meta leader, and save them, but nobody asked for theirs. They are now asked during that wait. If one saw more, B counts as a copy, also after a restart: it waits for every storage node, or for the operator's `copy-is-current`.
  An export node's word does not condemn B, because export nodes are left as they are when all storage nodes are restored on purpose.

| Who knows that B went back | Outcome |
|---|---|
| B itself: its log is shorter than its identity says, or its files were copied | It is rebuilt, or waits for every storage node. |
| C, because the image is older than C's last word from B | B is rebuilt once A is back. |
| Any other storage node that answers. In a cluster of five or more, every node that ran has the meta leader's marks. | B is rebuilt once its ranges can spare it. |
| A, if it starts within 3 s of the others | B is rebuilt. |
| An export node that answers | B waits for A. |
| Only nodes that stay silent | The writes are lost. |

Marks take about two seconds to spread and be saved, so an image from the last two seconds before a power cut may be known to nobody. To close that, each commit would need a second round of syncs.

**Why the rest cannot be told.** Take two histories. In one, B is imaged, A and B take writes, and B's whole disk returns to the image. In the other, all power fails at the moment of the image, and A never returns.
Every bit that B and C hold is the same in both, and so is every message that they can exchange. In the second they must serve, or one dead node of three would stop the cluster after any power cut. So they serve in the first.
That holds for any rule, also one for each range, because a vouch can only repeat what the voucher's disk holds.

| Option | Against |
|---|---|
| A restarted node votes in a range only once all its other members have vouched | It is safe. But with one node dead, no other could ever restart. |
| It does so only if its log shows that it ran on without C | That catches an image which was taken well after C stopped, and not one taken with it. It also stops an honest cluster: C is down, A and B lose power, and A is broken. Two sound disks of three must be enough. |
| A clean stop is trusted, and a crash is not | An image can be taken of a node that was stopped cleanly. |
| A write needs all three nodes, or a note on the third | No write could be made with one node down. |
| A counter outside the node's folder | It goes back with an image of the machine, and a folder is promised to hold all of a node's state. |
| The disk's serial number, or its mount, is part of the identity | Containers change those at honest restarts, and a rollback in place keeps them. |

**Fix, for the rest.** The witness stops the cluster when it returns. It has two ways to know.

- At each start a log's seq jumps to the time of day in microseconds, and the identity keeps the gap. A starting node checks its mark of each peer against that peer's gaps. A mark in a gap is from a run that the peer has forgotten.
  Comparing the two numbers was not enough, because B soon passes its old seq.
- A follower checks an append that begins below its commit index. Another term at a committed index proves the loss. This needs no restart, no clock, and no answer from B.

The witness saves its proof, never starts its replicas again, and repeats the proof to all members every second. They answer 503 with it, until 10 s after the witness is stopped. The operator can then keep that folder, which has the only copy of the writes.

A witness that keeps running [is asked too, and checks the gaps at each connection](running-witness-not-asked.md).

**Fix, for the last writes.** We measured what the witness misses, with an image of a running B, some writes, and a power cut after a delay. Each case ran twice.

| Writes, and the delay | B is up when A returns | B is down |
|---|---|---|
| One, and 1 s or more | noticed | noticed |
| One and 0.3 s, or four in different ranges and none | noticed | not noticed |
| One, and none | noticed once | not noticed |

A's marks had the proof in the middle row, but A checked them only against B itself. Storage nodes now keep the latest 64 gaps that they have heard of, and pass them on in each hello (`node/hearsay.go`).
A refuses C before any of its frames, and objects if C counts it as a member. That also covers a C that would have sent A a snapshot, which no append betrays.

An image of a lone node did not wait for anybody, so it served although the nodes that had joined since were dialling it. A lone storage node now waits 1.5 s at each restart.

**Why one last write cannot be told.** A leader sends an entry while it syncs it. So when the client is answered, A's disk has the entry, and a mark of B from before B's sync. It would hold just the same if B had lost power
before that sync. The write was then never acknowledged, and A must drop it. The two differ only if A syncs once more, after it has heard of B's sync and before the client is answered. That is a second round of Raft for each write which the third replica lacks.
It would save no write, since the cluster has served without it by then, and would double a write's time whenever a node is down. Such an image is also just what a disk leaves that lied about one sync.

**What was weighed.** Condemning B would leave a cluster that no operator could restart, since C has followed B and A has not. Neither history can be chosen for the operator, because both may hold acknowledged writes.

**Test.** `TestAReturningWitnessStopsAClusterThatWentOnWithoutItsWrites`, `replica.TestAWitnessStopsWhenALeaderLacksItsCommittedEntries` and `folder.TestGapsHoldOnlyWhatWasSkippedLately`.
The case that showed the bug leaves `identity.json` alone, so B itself notices it. The first test rolls that file back too.
`TestAWitnessThatStartsAMomentLateIsHeard` and `TestAnExportNodeKeepsARolledBackDiskFromMakingAMajority` show the two later cases, and `TestAnExportNodeHoldsUpNoHonestRestart` the honest history.
`TestAWitnessOfTheLastWritesStopsTheFollowerOfADiskThatIsDown` and `TestAnImageOfALoneFounderHearsTheNodesThatJoinedSince` show the last two fixes.
`TestARolledBackDiskLosesNoWriteWhileItsWitnessIsDown` and `TestAWitnessOfOneLastWriteStopsTheCluster` show what is left, and are expected to fail.

**Cost.** A start has three more syncs. Each seq in the log takes 8 bytes where it took 2 or 3.
A cluster that has stopped serving, and comes back with a storage node missing, does so 3 s later. A restart beside a serving peer, or with every node up, takes no longer.
A lone storage node restarts 1.5 s later. A hello is up to 1.3 KB longer, and a storage node saves its identity once more when it hears of a peer's start.

**What is left.** Between B's start and A's return the cluster answers without the writes, and no command merges them back. One last write may leave no proof,
and if B is down, its gap is forgotten after 64 later starts of storage nodes. [A copy of a lone founder](founder-old-copy.md) needs no second stale node.

Nodes that joined such a copy [stop once they reach a serving node of the real cluster](strays-with-a-quorum.md), at the founder's address or by their `--join`. If the founder is down and their `--join` names no real node, no fix is possible.
They joined after the copy was made, so no real node has their addresses, and they hold just what they would if the copy had been the only folder. That case is now [in the fault model](../forced-losses.md#b-strays).
