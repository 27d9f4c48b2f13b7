# Being behind must not cost more

## The problem

On [64 machines](nights-on-machines.md), at two thirds of their capacity, a bad stretch left the cluster collapsed for over a minute, and 15% of 2.2 million transactions committed.
The meta group and one range each reached Raft's limit of 32 MiB of entries that had yet to be applied. In another run all nodes were starved of CPU for 5 s, and were normal only 24 s later.

## The rule

**A request that is late must cost no more than one that is on time, and a backlog waits where waiting costs nothing.** These broke that rule.

| What happened once things were slow | Now | By itself |
|---|---|---|
| Each node sent a leader 256 transactions untried, and doubled that to 2,048 while it was silent. But a swamped leader is silent too. A hot range's window also grew with its leader's other ranges' rounds. | The nodes share 1,536 places. Silence lengthens the queue and not the window. A round steers only its own window. | In a model of 64 nodes, a stalled range had all 12,500 transactions at once. It now has at most 2,304. |
| At each step, a hot key searched all of its waiting commits for whose turn it was. Under a mild backlog that already took 6% of its leader's CPU. | It keeps their barriers in order, and its place among the rivals. | Findings on 10,000 rivals took 275 ms, and take 6.5 (`BenchmarkFindings`). |
| Each preview queued for the replica's lock, so the log was applied behind 945 of them. | One goroutine waits for all. | Not measured. |
| One abort sent every inquiry about an older attempt to the meta group's store. | Only a stored commit does. An inquiry also waits 10 µs for each attempt that the last one named. | Not measured. |
| A read whose confirmation took 120 ms polled all voters about ten times, each through the Raft goroutine. | A replica's late reads share a round that begins after they came. | In the small model, 4,800 transactions failed without this, and 2,300 with it. |
| The Go client repeated calls as fast as its backoff allowed. | Calls that are served pay for repeats. | In an outage of 5 s, 3,000 reads were refused 155,576 times, and now under 12,000. |
| One slow read took its node out of use, so the node's calls came through others. With no node in use, all went to the few given URLs. One of those refused 1.6 million calls, eight times the mean. | A node that serves other calls stays in use. With none in use, a call goes to its leader. | 5,000 reads, half of them slow, were sent 7,500 times, and now under 6,500. |
| Calls went around a silent stream, were given up, and were dialled again. On one machine that used up all ports. The others each polled for room. | Two at a time go around the stream of a node that fails probes, and only the first in line polls. | A stalled node got 506 connections, and now at most 10. |

## Measured

`tidemark bench --dev 16 --node-procs 1 --clients 8 --rows 200000 --reads 8000 --night-steal all=950ms/1000ms --control 5s` had its nodes on six cores, its load on two, and its data on a tmpfs.
A request fails after 10 s. Each row is one run, on a host that other jobs kept busy. The small model was the same on three cores, with a quarter of the load.

| Load | Build | Reads' p99 is under 0.25 s | The backlog has gone | Transactions that failed |
|---|---|---|---|--:|
| `--writes 14000`, which is 3,100 transactions a second | Before | Not within 20 s of the stall | Not within 20 s, at 700 commits a second | Over 21,000 |
| | After | In the fourth second | In the sixth | 26 of 68,633 |
| `--writes 4000 --hot 4000` | Before | In the 19th | Not within 22 s | Over 53,000 |
| | After | In the fourth | In the seventh | **1,173 of 107,229** |

So the target of 5 s is about met for reads, and missed for writes.

**A lasting overload.** In those runs a repeat after a 429 needed no budget, since we took refusals to be cheap. We then offered 10,000 transactions a second to nodes on three cores, with no stall.
After 15 s the old code committed about 5 a second, and the new about 50. With those repeats in the budget too it commits 2,700, so that is the rule now. Reads' median is still 130 to 330 ms there.
The two stalls then failed 346 and 2,021 transactions, and took a second or two longer to clear. We did not separate that from the host's noise.

## What failed

- **With only the first part of the client's changes, and smaller windows that still doubled,** the model stayed collapsed. We had expected the retries to be the main cause, but the client was choking on its own polling.
- **`--round-trip` cannot model this,** since its relays stop when the clients run out of CPU. A shared disk also spoiled one run of the new code, in which the meta leader changed three times and next to nothing committed for 9 s.
- **Letting a commit wait longer for its turn after a slow prepare** would save a log entry. It was in the one run in which a lost zone held a write for 5.5 s, and we took it out.
- **Refusing less of the backlog, and having the client return before `Retry-After` while its budget lasts,** drained the hot load a second sooner. But 1,769 and 119 transactions failed, against 1,173 and 26. It was not kept.
- **Serving new transactions first** was not built. They would be quick at once, but at two thirds of capacity the backlog would wait twice as long as the stall had lasted, and miss its deadlines.

## A cold start on 64 machines

With those changes, production's load still collapsed a freshly loaded table for 90 s, with up to 400,000 refusals a second. The cluster was then healthy at the same load.
We first blamed the hot key's leader, and the rule that unseats slow nodes. But one second into a repeat of that load, hundreds of reads were already waiting for a row that was in doubt, as after a split or a handover.
Replicas were also being copied throughout. The table had 381 ranges, and a busy range splits until there are 512.

| What happened | Now | By itself |
|---|---|---|
| A range with a hot key could split every 2 s, which cannot divide that load. Each split put the key in doubt, outdated the routes, and set off moves of replicas. | A leader samples keys, and the hottest one's load splits nothing. | On 16 local nodes, reads' p99 passed 100 ms in five of the first 16 seconds, and now in one. The changes below were in that run too. |
| Each read of a row in doubt polled its leader 40 times a second. | The reads of one key share their polls, and at most two requests to another node. | In 0.5 s of doubt, 1,000 reads asked 3,855 times, and now 27. |
| A stuck key's reads filled the client's stream to its leader, then the streams to other nodes, and then those nodes' places. | A client has four reads of a key under way, and 256 of a range. The rest wait and share. A node holds 2,048 for a range. | 3,030 reads made under 100 calls, and another key never waited. |
| A full node refused routes, metrics and streams. After that a client made plain requests for a minute. | Calls that touch no rows have places of their own. | Not measured. |
| 15 nodes were marked as slow in 20 s, for stalls of 16 to 28 ms. | Each slow node raises the limit by a quarter. | Where the stall follows the load, a model marked 31 of 64, and now 3. |

A read shares only a request that is sent after it began, so it is as fresh as its own would be. At 40,000 reads a second the client took 1.28 cores with or without this.
Its p99 was 6.9 and 4.5 ms, against 3.5 and 5.3 without, on a busy host. One client now reads one range no faster than 256 rows in a round trip.

**In one run on machines with all of these, all 6.0 million transactions committed.** No node refused a call, was marked as slow, or was sent a replica, and no range split in the 95 s for which we recorded the map.
So the other changes were hardly tried there, and we did not prove that the splits alone were the trigger. Reads took 10 and 51 ms at p50 and p99, which misses the target of 15 ms. Writes took 126 and 283.

- **The p99 is not a hot key's.** Within nodes, the median read took about 5 ms, and 0.4% took over 32 ms. The node with most reads had 1% of those. Two whose hosts stole a fifth of their CPU or more had 30%, and the meta leader 16%.
- **A spike of 2 s was in the load.** Reads waited up to 2.4 s in the benchmark's own queue, which fits only those two windows. We do not know what held that machine up.
- **A spike of 192 ms is unexplained.** No leader changed then.

## The order of a backlog

The hot model still failed 857 to 1,350 transactions in four of five runs, and over 16,000 in the fifth. Counts for each second showed that the backlog was gone about 7 s after the stall, so in the order of their ages nearly all would have met their deadlines.
But a node took a transaction's age from when it first saw it. The oldest had failed most often, so they left the client last, counted as the youngest, and were sent away for up to 3 s.

| Change | By itself |
|---|---|
| The Go client dates a commit that a stall has held up when it began, up to 20 s back, and a node queues by that date. To the protocol that is only a late duplicate. Locks still go by the node's own count. | 1,218 failed without, and 51 with, in one pair. With the probes below and fewer connections too, **9,750 and 1,989** did. |
| While transactions come over 2 s late, a node keeps all that fit. It used to keep one window of them, and the rest came back together at whole seconds. | Refusals fell from up to 16,000 a second to at most 6,500. |
| A node that answers a probe with 503 is probed again within 0.25 s, and not 2. | Not measured. |

These are all three together, in turns, with data on a tmpfs. Each run had 73,000 to 88,000 transactions.

| Guest | Failed before | Failed after |
|---|--:|--:|
| A busy Xeon | 1,121 | 4 |
| The same, where both nights ran 2 s longer | 9,041 | **692** |
| The same | 208 | 0 |
| An AMD EPYC, on which the usual load nearly fills the six cores | 670 | **237** |

Three runs with counters compiled in failed 98, none and **5,126**. Of four more on the EPYC, one of the old build failed 28,559, and three did not finish in their 30 s, two of them with the new build.
**So the issue stays open.** Writes are usually normal 3 to 6 s after the stall, as before. The first two of those go to heartbeats and to 50,000 waiting reads, and in a bad run the hot account then drains hardly faster than it is loaded.

- **Dating every commit when it began** kept the nodes' queues long in a lasting overload. Three nodes that were offered 15,000 transactions a second committed about 4,000, against 5,800. Dating only a stall's commits gave 5,200, in one run each.
- **Dropping a late commit in the client only once others had timed out** left 4,182 of 60,000 with an unknown outcome in the client's test of overload.
- **Having a commit wait for its node's next heartbeat, and opening fewer connections around a silent stream,** showed no gain above the noise. None of these three was committed.

## What is left

A backlog drains only at the spare capacity. At the rates of the 64 machines, that takes twice as long as the stall. Meanwhile new transactions wait behind it, if they need a leader that has one.

Most transactions that still failed ended with an unknown outcome, so they had been sent. [The client now withdraws them](bugs/backlog-after-stall.md). A repeat went to the back of the client's queue, and now keeps its age there.
Of about 110,000 in the hot model, 354, 296 and 41 failed before that, and **6,226,** 134 and none after. The host was busy, and in the worst run three nodes were marked as slow. So the gain is not shown, and we kept the rule because it is the nodes' rule too.

A node's stalls do not count against it while its own process fills its cores. If its packets or its neighbours fill them, an overload can still mark it as slow. In the small model that moved the meta leader twice.

The benchmark's last check took two minutes after the collapse. The logs show that it was waiting for its final export, first to be created, while the nodes worked off their backlog, and then 23 s for its bytes.
A slow node claimed to have live traffic so as to go on measuring itself, and so paced its exports. It no longer does. We did not confirm that this was the cause of those 23 s.

## A smaller model

Six nodes on two cores, with `--clients 3 --rows 50000 --reads 2700 --writes 1300 --hot 1300`, the same stall and data on a tmpfs, are about four fifths busy. Of two runs, one failed no transaction, and the other 15,840 of 47,587.
In that one, every hot transaction that began during the stall committed within 7.1 s. Those that failed began afterwards, and 13,842 reads were refused as unavailable. So it was a second collapse, and not the backlog's own deadlines.
We did not keep its logs. In the good run a node was marked as slow 5 s after the stall, and moving leaders at that moment is our first suspect. No fix was tried, and no test fails reliably.

## Going around a busy leader

On [16 machines near their capacity](where-the-time-goes.md#the-builds-or-the-hosts), all nodes were restarted under load. Reads then failed for 25 to 60 s, with a median of up to 9 s, and nine writes in ten failed with them. Writes began to recover only once reads had.
The machines' samples showed work that nobody used. In the restart that we set out node by node, the leading nodes sent and received up to 52,000 packets a second, against 11,000 to 24,000 a minute later, with the same CPU and no more reads of the disk. The logs named only three or four leaders as the cause of delays.

**The model.** With all nodes on shared cores, counters showed little but the backlog itself, and our first change gained nothing: 8,617 reads and 7,885 transactions failed with it, and 5,830 and 6,187 without. There, no node is worse off than another.
So we put four nodes on one core and three on two others, with marks for slowness turned off in a throwaway build, as if they had run out. Then `bench --dev 7 --node-procs 1 --clients 2 --width 1667 --rows 100000 --ranges 140 --reads 7000 --writes 3200` killed all for 3 s, on a tmpfs.

**The cause** was that lateness was taken for failure, at both hops.

1. A call that found no room on its leader's stream went to another node after 300 ms. So did a late read, while the budget for repeats was ample. A repeat for want of room earned two more when it was served, so the budget did not stop that.
2. The other node passed it to the same leader, and it kept a place on that node's stream meanwhile. So that node's own calls found no room, and went round too.
3. Once such a read was 0.5 s late, it asked the leader's followers every 25 ms or so whether they led. For 6 s, nodes sent each other 3,600 to 4,200 such questions a second, and 2,300 to 4,600 reads, when clients offered 5,000.

**The rule: nobody goes around a leader that is serving others.** The client's call waits for it, unless the routes name another leader or `RetryFor` has passed. A node's late read asks the followers once in 0.5 s. A node that has served nothing for 300 ms is left as before.
A waiting call joins its line anew each 300 ms. In a standing line that kept its order, every call would be sent just before its deadline.

| Three runs in turns, of 27,000 transactions and 266,000 reads | Transactions that failed | Reads that failed |
|---|--:|--:|
| Before | 4,470, 2,969, 2,104 | 13,683, 6,940, 3,452 |
| The client's half alone | 3,256, 2,683, **2,203** | 8,890, 6,297, **3,731** |
| Both | 2,257, 1,229, 1,144 | 5,249, 2,237, **3,482** |

The host's speed changed from run to run, and the load's one core was full during the outage. With 6,000 reads, 4,200 row writes and an outage of 2 s, one run each failed 3,520, 946 and **2,482** transactions, and 1,053, 762 and **1,807** reads. The last had the slowest baseline.
So about half as many fail, but the runs do not separate the two halves well. The model always recovered within 30 s, so it does not show that the minute on machines is gone.

The counts are plainer. In `client.TestABusyLeadersCallsDoNotGoThroughOtherNodes`, 4,000 reads at twice a leader's capacity were sent 12,233 times, and now about 4,270. In `route.TestALateReadSeldomAsksAroundALeaderThatServesOthers`, a read that is 2 s late asked 22 times, and now at most 4.

**Cost.** A read that is sent just before its node hangs can take 600 ms to leave it, and not 300. In the fault suite's change of the secret and its rolling upgrade, the longest write took 1.00 and 0.57 s, against 0.41 and 0.37 s before. Those are single runs on a busy host.

**Slow marks were not changed.** On those machines, about five of 16 nodes led nothing, and three of them were half idle or more while the rest refused writes. We weighed a probation that is one step shorter for each other slow node.
But one of the three, which led again for a while after a restart, had syncs of over a second and held writes up. So its mark was right, and we have no model that could tell a gain from flapping.
That also showed that a marked node can win elections when all restart. It then led for most of a minute.

## The rules at cluster version 6

A transaction that is sent to the same node again keeps its age, so a client that keeps asking is served in the end. It is also as old as its `Tidemark-Sent`, which the Go client does not renew during a stall. While transactions come over 2 s late, a node refuses only those that do not fit or have waited for 2 s.
