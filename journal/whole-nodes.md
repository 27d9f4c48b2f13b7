# Whole nodes on virtual time

## The problem

[The simulation](simulation.md) runs the state machines and the transactions, and replays exactly. But Raft, the store, the network and the background loops are models in it,
so it reaches nothing of a node's start, of placement or of the transport. Those were tested only by real processes, where a wait of a minute takes a minute, power cannot be cut, and a race is met by luck.
They held most of the bugs, and the rules for [restarted replicas](confirmed-replicas.md) and for [a node's identity](identity.md) were about to be rewritten.

## Options

| Option | Against |
|---|---|
| More models in the simulation | A model of the start would share its author's mistakes, and most bugs were in the wiring. |
| More tests of real processes | Each takes as long as its timeouts, and a killed process loses no unsynced write. |
| Our own scheduler under every node, for exact replay | Pebble and `net/http` start goroutines of their own, so both would have to be replaced. |
| **`node.Run` itself, several times in one `testing/synctest` bubble** | It does not replay exactly, and a mutex can stop its clock. |

The simulation stays beside it, since it tries far more orders of a transaction's messages in a second.

## The design

A node is given a `node.Machine`: a file system, a dialler, its clocks and its cores. The zero value is the real computer, so there is no switch for tests. The live path gained one test for nil at each reading of a clock.

**A kill needs no cooperation.** The rig first closes the process's sockets, then copies its disk, and then cancels its context. The old process keeps the old disk, and stops in its own time where nobody can see it.
In that order, the copy has everything that was acknowledged. We had planned a second context for sudden death, and it was not needed.

**Power is cut inside a sync.** Disks take no virtual time, so a cut at a random moment would almost never find an unsynced byte. `PowerOffInSync` counts syncs, and cuts before one of them.
For the same reason each fault is preceded by a burst of transactions: at a dozen a second, of a few milliseconds each, a fault would seldom meet one.

**The clients and the checker are the fault suite's.** A life is a list of episodes. Each begins with a whole cluster and harms one disk at most, which is the fault model. After it everything is mended, and the cluster must become whole with no operator.
Beyond the suite's promises, a node whose disk was not harmed may not fail, report damage or set its data aside.

## What the mutex costs

Virtual time advances only when every goroutine is blocked on a channel, a timer or the like. A wait for a mutex does not count. So if the holder waits for time, the test hangs. A watchdog then prints the goroutines that are to blame.

| Holder | Cure |
|---|---|
| A replica that waits for the log, whose writer pauses between busy syncs | The writer does not pause after a sync that took no time at all. |
| A replica that waits for a flush, which rests between steps | The simulated disk reports too little room for the store to rest. |
| The meta leader, while it proposes to give a member up | It holds a semaphore, which a cancelled request can give up on too. |
| A host that makes or removes a replica while its log is stalled | It holds a `wait.Mutex`, which blocks on a channel. Three stories had lost their background load to this hang, which came in one run of twenty. They have it back, and each passed 180 runs of 180. A replica's own mutex can still stop the clock if tables are made during a stall. |
| A fatal fault, whose goroutine never returns | The mutex is let go before the process ends, and the goroutine unwinds. One in a compaction is parked, since Pebble's deferred calls would panic. |

So slow, hung and full disks are left to the tests of real processes. A pause holds only the network, because goroutines cannot be frozen.

## What it found

On the code from before the rule for restarted replicas, a short story lost acknowledged writes to an old disk. Of the first 41 lives, 6 ended in that loss or its halt, and at least 2 in the halt after a replaced machine wakes.
On the code that was being written, it found these:

| Bug | Cause |
|---|---|
| A sound node that had restarted asked to be given up, 20 s later | The scrubber looked for the manifest that this run had written, and an idle store writes none. |
| `nodes vouch` succeeded, and the ranges went on waiting | A process that was still opening its store dropped the word. |
| `init` gave a key to a cluster that did not exist | The founder answered before it had saved its identity, and lost power. |
| A lease of an hour ended after a minute, with one wrong clock of three | With a node down, [the earlier of two clocks](counted-time.md#the-rule) dated it. |
| A range kept two voters for good, with all nodes up | One of a pair died during a promotion. It was expelled and then demoted, and the planner waited for it to catch up. |
| A founder on an old image of a cluster of three waited for an operator, as if it were the only voter | It replayed the meta group's first state, noted that it voted alone, and took that back only once the cluster served. Taking it back within half a second still left a kill in that time. It now notes nothing while its log has a later committed change of members. |

Bugs were then planted, each for 100 s on one core, with the episodes that should show them.

| Planted bug | Lives that failed |
|---|--:|
| A plain majority of unconfirmed voters is a quorum | 5 of 7 |
| The log is not synced before it is acknowledged | 4 of 19 |
| A leader serves reads without confirming that it leads | 6 of 14 |
| Peers hear any run of a node | 0 of 11, and then 1 of 5 |

The last showed a weak episode. It parted a copy from its original from the start, when the quorum rule alone keeps the copy from counting. It now also parts them once both may be confirmed.

A life of three episodes covers two or three virtual minutes, and takes about 6 s of one core. The largest single cost, an eighth, is that Pebble's file system in memory copies a whole file at each sync.

## Wrong guesses

- One seed failed in 120 runs of 120, and looked like a range that could not elect. The client had a pool of connections to a machine that had lost power, and spent a round of tries on each. Simulated connections now have TCP's keep-alives.
- A process's clock first counted from its machine's boot. It went backwards for a dead process whose machine had started again, and that process panicked.
- Two lives never healed after an old image was put back. The image was of a member that the machine had had before, so the present member's disk was simply lost, and a restart beside a lost disk needs an operator. That is now an episode of its own.
- An export seemed to lack a write after a cluster had moved. A client had been halfway through its old list of URLs, and had reached the originals, which are by design a separate cluster.

## What a life does

A life takes one to six storage nodes through random episodes of kills, power cuts, pauses, partitions, bad disks, wrong clocks and changes of nodes, which `episodes.go` lists. Then all faults are mended, and the cluster must heal, with an operator only where the manual needs one.
A life that fails keeps its log, and prints the command that replays it. That may take several tries, since a seed does not fix the order of goroutines.
A pause holds up only a machine's network, and the commands do not run. A power cut begins a new boot, with nothing in memory.

## The rules at cluster version 6

With 16 cores or more, several tests run at once, each in its own process.
