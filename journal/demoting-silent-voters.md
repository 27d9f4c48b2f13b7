# Silent voters lose their votes

**The problem.** Under [the rule for restarted replicas](confirmed-replicas.md), a range of three needs two confirmed voters, or all three. So with one node down, any restart of a second
stopped the ranges that the two shared until the first returned or an operator vouched. Repair ends that state, but only after `--dead-after`, and never in a cluster of three or while a zone is lost.

**The choice.** The meta leader demotes a voter to a learner once its node has been silent for 15 s, or is lost. The two that are left are in every quorum, so either can confirm the other.
The learner keeps its data and its place, catches up from the log when it returns, and is promoted once its leader reports it confirmed and caught up. The policy is `placement/votes.go` and `placement/repair.go`, and has no clock or I/O.

| Question | Options | Choice, and why |
|---|---|---|
| When to demote | At 2 s, when a node counts as down; at 15 s; at `--dead-after` | 15 s. A demotion and a promotion are four entries and eight syncs of the commit index for each range, which a plain restart must not cost. `--dead-after` is too late, since a restart 30 s after a failure must need no operator. |
| Who decides | Each range's leader; the meta leader | The meta leader. A leader cannot tell a dead node from one cut link, and would demote and promote in turn. The cost is that nothing is demoted while the meta group is down. |
| Beside a copy that is under way | Wait for it; go ahead | Go ahead, since a copy can take minutes. A demotion that fails rests for a second, and repair may start meanwhile. |
| When to promote | As soon as the node is up; once its leader reports it caught up | The second. The first would have thousands of moves polling their leaders while the node catches up. At most 64 votes change at once at each leader. |
| A pair loses a member | Wait for an operator; go on alone; swap in a partner first | The meta group expels the silent member after 15 s, and the survivor swaps in a learner or a new replica. It serves again only once that has its copy, so no write is on one disk. |
| No node can take the expelled one's place | Expel anyway; wait | Wait, unless the node is lost. An expulsion cannot be taken back, and the member's return would be the quicker cure. |

With a `--dead-after` of under 30 s, the 15 s become half of that. At a fixed 15 s, a node could count as dead and still vote, and a test that restarts the meta leader 8 s into a `--dead-after` of 10 s found its repair stopped.

This brings back the groups of two voters that [an earlier fix](bugs/repair-drops-returning-voter.md) removed. That bug was a pair that lost a disk while the third node came back with its own. Such a pair now goes on from its survivor.

**Measured** in one run, on three nodes that shared four cores, with 4,000 ranges under 1,000 reads and 200 transactions a second. The demotions took about 4 s, and ended 20 s after the kill. The median write rose from 4 to 28 ms meanwhile,
and to 59 ms while the node caught up and was promoted, which took 6 s. No call failed. The limit was then 128 for the whole cluster. By arithmetic that would take 37 s for a zone of 37,000 ranges, so it is now for each leader.

**A wrong guess.** The first plan had the meta group name one survivor for each generation of a range. A model of the rule showed that an old image of the survivor and its returning partner would then make two of two, and fork the range.
So the ruling names the replica that is out, and stays in the catalog until that replica has been deleted or its node has left.

**A price that we first paid.** With one zone of three down, the meta group's five voters become three, two of them in one zone. If that zone's disks are then lost for good, so is the meta group, although the first zone may return. Five voters would have survived.
A pair across the two zones would too, by a give-up, but the death of either of its nodes would stop the whole cluster until then. A lost node beside a lost zone is likelier than a second zone's lost disks, so the three stayed, until [the voters came to be chosen by their zones](bugs/meta-three-in-two-zones.md).

## The operator's words

`vouch`, `give-up` and `status` are needed most when the meta group is down, and no API key can be checked then. So they also take proof of the secret, and the node that is asked calls each member itself.

- **A vouch names processes.** A bare "vouch for whoever runs" could be held by a proxy, and arrive after a node had started from an image. So the caller first lists the running processes by their start times, and sends that list back.
- **A give-up is no vouch.** One design had it also assert that no disk had gone back. Those are different facts, and an operator who has just restored an image may well know only the first.
- **A give-up goes to the meta group first,** which finds each survivor a partner. Only if that group is down do the nodes act on it directly, and the meta group's survivor then goes on alone until a learner has caught up.
- **A word that is not recorded yet is recorded or taken back.** Each node that acts on it keeps offering it to the meta group. If the node has started again by then, the word holds unless the cluster cannot spare that node, whose return may be what brought the meta group back.
  At first only the node that was asked offered it, and a refusal changed nothing. A model-run test then found nodes that shunned a healthy member for as long as they ran, and a cluster that stopped at its next failure.
- **The Go client must not judge these calls by `/healthz`,** which fails on every node then. It dropped each attempt after 0.35 s, and doubled that until one got through, so `status` took 20 s.
- **`--trust-disks`** is a vouch at every start. It gives plain Raft's availability, and plain Raft's loss if a disk does go back, so it is off by default.

[The rule's entry](confirmed-replicas.md#where-this-is-less-available-than-plain-raft) lists the cases that wait where plain Raft would not. Each window that it names lasts for those 15 s.

## Ranges that are down

With a quarter of a table offline, `status` used to say only "under-replicated", and named dead nodes as leaders. A read of such a range searched for a leader for 5 s, at up to 40 tries a second, and a write for 10 s.

The meta leader now applies the quorum rule to each range, from the heartbeats' lists of unconfirmed replicas, and adds any range that nobody has led for 4 s. Nodes are sent that list when its hash changes.
A node refuses a call at once only if the range is listed and it cannot itself reach one of the voters that are down. So an election is still waited out, and late heartbeats refuse nothing.

A breaker in each node would have needed no list, but its first caller, and any caller who asks one at a time, would still have waited 5 s. A repeated transaction over several tables still gets one attempt, because a healthy table may hold its outcome.

**Measured** once each, on eight nodes that shared four cores with the client. Two were killed, which took 6 of 24 ranges down, under 1,000 reads and 200 transactions a second. Each call was retried for 10 s.

| | Before the kill | After it, release 0.3 | After it, now |
|---|--:|--:|--:|
| The nodes' CPU, in cores | 1.8 to 1.9 | 3.2 | 1.7 |
| The client's | 0.16 | 0.50 | 0.73 |
| Reads of healthy ranges: p50 and p99, ms | 2, 5.5 | 27, 139 | 0.6, 4.1 |
| Writes to healthy ranges: p50 and p99, ms | 3.8, 10 | 48, 221 | 2.6, 9.7 |

The client works harder than before, since it asks three nodes a second for each call that is refused.

## A word that reached no voter

In a model-run record, the meta group was a pair that had lost a member, and `nodes give-up` was answered by the demoted node, which was cut off. It told the members that it could reach, which were none, and reported success.
Afterwards it offered the word only to the meta group, which was waiting for that very word, so the cluster stayed down.
Now every node that has the word passes it on until it is recorded. Refusing it at a node that reaches nobody would not do, since the survivor itself may be the only node that runs.
A node that is cut off cannot see whether the target runs, so it looks again before each round. And it tells only the members that it is connected to, since a clone's list may still have its original's addresses.
