# Where the main job's time goes

## The question

One machine cannot answer this, since its nodes share a disk and a page cache, and loopback has no price for a packet.
With 50 million rows of 1,667 bytes on 16 small nodes, how long is the night beside the least that the hardware could need? What do the machines do meanwhile, and why are the last ones last?

## The method

**This is a sixtieth of production's 5 TB.** The virtual machines have disks of 32 GB, so production's table would need over 600 of them.

There were 16 storage and 6 export nodes of 4 cores, with one observer of each range. Each storage node had 5 GB of memory, page cache included, for 15 GB of rows. Six machines sent the live load, and ten of 6 cores ran the 40 partners.
The network runs through tunnels in user space, on the machines' own cores, and the hosts took up to 63% of some machine's CPU. Speeds vary between machines by a factor of two or more.

    tidemark bench --rows 50000000 --width 1667 --writes 37500 --reads 32000 --warmup 60s --baseline 120s --after 60s \
        --seed 6301 --worker I/16 --load-workers 6 --coordinator HOST:7300

Every machine recorded `/proc/stat`, its processes' CPU, `/proc/pressure`, `/proc/diskstats` and `/proc/net/dev` each second. The export nodes also gave CPU profiles and dumps of their goroutines.

## The night of `3411b207`

It is one run. All 40 copies and 23 million reads were right, through 400 dropped links, and no acknowledged write was lost. **It failed the gate `commits`:** a tenth of the transactions were refused, and they were in the baselines too.

| | Seconds | How it was counted |
|---|--:|---|
| The longest wait | **480** | A copy is 83 GB of text, and 16.7 GB on the wire. |
| The limit | **179** | 668 GB at 3.73 GB/s, which is what the six export nodes sent to the ten partners' machines over 120 bare TCP connections, with nothing else running. |
| The night over the limit | 2.7 times | The disks read 2 to 4 GB/s each, so they are no limit. |

| Phase, in seconds from the request | Half of the partners | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| The instant is pinned, and the export exists | 2.2 | 2.7 | 2.8 | 0.1 |
| The first byte has come | 3.9 | 5.1 | 5.9 | 0.8 |
| The copy is verified | 463 | 468 | 480 | 12 |
| The cleanup has ended, after the last copy | | | 3.5 | |

| A live request, ms | Median before the night | Its slowest 1% | Median in the night | Its slowest 1% |
|---|--:|--:|--:|--:|
| Point read | 16 | 227 | 28 | 313 |
| Transaction | 115 | Refused | 266 | Refused |

| Share of the cores' time until 90% had finished | Export nodes | The slowest of them | Storage nodes | Partners |
|---|--:|--:|--:|--:|
| Computing, in the program | 24% | 28% | 29% | 15% |
| The program's system calls, which send, receive and read files | 13% | 17% | 13% | 4% |
| Sending and receiving, in the tunnel and the kernel | 17% | 16% | 17% | 11% |
| Idle while the disk is awaited | 1% | 1% | 2% | 0% |
| Waiting for the host, which had taken the core | 18% | 28% | 17% | 15% |
| Idle, waiting for other machines | 27% | 10% | 23% | 55% |

An export node sent 263 MB/s, and read 11 MB/s from its disk. Of its program's CPU, rendering took 27%, following the live writes 25%, and answering downloads 17%.
A storage node wrote 9 MB/s, log included, and read 17 MB/s in 1,500 reads a second. Reading the old row for a write took 18% of its program's CPU.

### Why the last ones were last

- **Thirty-two partners finished within the same second,** so the night was a convoy. In all three dumps of the goroutines, the slowest export node had a queue of scans, and in two of them no other node had one. The others' prefetches were waiting for their peers' answers.
  That node still sent more than any other, so the work that only it could do had a quarter of its program's CPU.
- **The tail was a slow machine.** The last four partners shared one whose host took half of its CPU.
- **The refused writes came with slow machines too.** Four storage nodes lost 38 to 61% of their CPU. They gave up their leaderships, but kept their replicas, and two of them were in the same 38 ranges.
  Our guess is that those ranges had no majority that kept up, and that their locks spread the delay. [That was so](slow-machines.md#ranges-whose-majority-is-slow), at least in part. The marks for slowness also flapped: 23 were set and 22 lifted in 18 minutes.

## A node whose scans are behind sends nothing

The machines mostly waited, so we changed how they share the work. Only a range's observers can scan it, but any node can send a piece.

| Option | Why, or why not |
|---|---|
| The client's second choice, which it has had all along | It goes by how long pieces take. A piece that waits for a slow observer is slow at every node, so the client cannot see which one to spare. |
| Homes weighted by the meta group | Every change of a weight moves cached pieces, and the figures are seconds old. |
| A header that tells clients of a node's queue | Only new clients would act on it. |
| **A list of pieces names another sender for the pieces of a node that is behind** | Chosen. Each node already knows how many scans it awaits from each other, so no message is new, and no client changes. The home stays, and sends the piece once. |

A node is behind if at least two scans have been awaited from it over the last 3 s, in the mean, and twice as many as from the mean of the others. It sends again once it has caught up, so the rule finds the share by itself.

The builds took turns on the same machines, under the same live load. In each run the export nodes restarted, and 40 `pull` commands took a new snapshot for a minute. The figures are of its last 50 s.
These runs cover only the table's first 6 to 20 GB, which the page caches may have held.

| | Without the rule | With it |
|---|--:|--:|
| GB/s to the partners; the limit is 3.73 | 1.54, 0.75, 1.35 | **2.53, 2.64, 2.54** |
| Export nodes' idle time | 31%, 48%, 42% | 12%, 11%, 12% |
| MB/s that the node with the most to compute sent | 282, 137, 260 | 172, 185, 72 |
| MB/s that the others sent, at most | 309, 141, 262 | 709, 710, 663 |

We had reckoned on a gain of 1.4 times, from the idle time alone. It was 1.9 in the medians, since a slow node is slow at sending too, and now sends least.

## What stands in the way

The export nodes are now busy for nearly nine tenths of the time, at 68% of the limit. Their programs compute for 31 to 33% of it, which the limit leaves out: rendering costs about 11 CPU seconds for each GB of this table, over half of it in packing strings.
Beyond that only fewer bytes help, as on [the second night](second-night.md).

## The settlement night on machines

On one machine this night's nodes share cores and a disk. On 12 + 3 separate machines, with a zone killed, how many of 600 partners are in time, beside release 0.5 on the same machines, and where does their time go?

The three nights ran in this order on the same 31 machines of 4 cores, with 20 GB in two tables, 8 partners of whole copies and 592 of slices. One zone of three died 14 s into each, for a minute. Each is one run, with seed 6302 and the newest bench.

    tidemark bench --settlement --rows 50000000 --partners 600 --slices 592 --writes 40000 --reads 20000 \
        --drop-every 45s --slack 20s --baseline 45s --after 20s --give-up-after 5m --expect-losses 5 \
        --seed 6302 --worker I/16 --load-workers 6 --coordinator HOST:7300

**All three failed, and no partner was in time.** Most deadlines are about 31 s. Every copy that finished was right, and no write was lost. In both new builds' nights the bench stopped waiting for the standing copies, and in the first over a third of their files were unbuilt at the instant.

| | `211259dd` | Release 0.5 | `24b74edf` |
|---|--:|--:|--:|
| Slices sized: half, 90%, the last, s | 74, 88, never | 184, 197, 232 | 35, 165, never |
| Slices verified: half, 90%, the last | 85, 105, never | 207, 253, never | 176, never, never |
| Slices finished within 300 s, of 1,184 | 1,171 | 1,183 | **848** |
| Whole copies, of 16 | **0** | 8 | **0** |
| GB on the wire | 3.5 | 21.7 | 6.3 |
| Transactions committed | 99.9% | 95.7% | 96.2% |
| Read p50 and p99 in the night, ms | 14, 165 | 48, 811 | 24, 326 |
| Most that a host took from a storage node | 53% | 21% | 40% |
| Export nodes' cores before the night, building included | 7.1 | 1.8 | 6.2 |
| Cleanup, s | **68** | 12 | 14 |

| The two surviving export nodes, from 20 to 70 s | `211259dd` | `24b74edf` |
|---|--:|--:|
| Computing | 51% | 41% |
| System calls | 16% | 13% |
| The tunnel and the kernel | 13% | 15% |
| Awaiting the disk | 5% | 1% |
| Taken by the host | 2% | 15% |
| Idle | 14% | 16% |

**The limit is about 50 s, which is beyond the deadlines.** Slices and whole copies together cost about 15 CPU seconds a GB [on one machine](standing-copy.md), or 300 in all. Following the writes took 1.3 cores of each export node, which leaves 8 cores before the kill and 5.4 after it.

**The new builds deliver a sixth to a third of release 0.5's bytes here, so for whole copies they are a regression.** The machines were busy, and with the wrong work. Following the live writes took 32 to 65% of the program's CPU on the export nodes in every profile, and half of that was reading old rows.
With two observers on three nodes, each follows two thirds of all writes. Putting that off gains only 20 s, after which it competes with the partners at full speed.

### A wrong guess

In the first night the dead export node passed its one minute of `--dead-after` just as it returned. The survivors were each seeded with 100 more ranges, fell 210 s behind, and the node was then seeded again. We took that for the cause.
So an absent export node now keeps its ranges for the storage nodes' 15 minutes, as long as each has another observer that is up.

In the third night the seeds fell from 322 to 1, the lag to 45 s, and the cleanup passed. **But the partners did worse.** We kept the rule for those gains, and one run on machines that varied this much cannot say whether it cost the partners anything.
One survivor lost 27% of its CPU to its host, and little was delivered in the minute before the rule could act. The node that came back also became the home of its sections again, and scanned 10.5 GB for them.

### What stands in the way

These were the next things to try. [A saturated tier](saturated-tier.md) has what came of the last two, and the cause that we had missed.

1. **An observer should not need the old row.** Applying an `add` reads it, where the leader could send the new cells and totals. Failing that, one observer halves the cost, and may be the better default for export nodes this small.
2. **Turning to the other observer repeats work when both are busy.** The third night had 4,056 such turns in its first 230 s. Its nodes sorted 11.8 GB and inherited 16.7, for 20 GB of tables.
3. **A node that returns should not become a section's home** for an instant whose batch the other observer has made.

## The wide night again

Does a whole night gain what the minute-long runs did, and do the transactions commit now that replicas leave slow machines?

`f3500235` ran the first night's command with seed 6303, once. **These were other machines, and quieter ones,** so the change in the wait is not the build's alone. The ratio to the limit allows for their network, but not for their hosts.

| | `3411b207` | `f3500235` |
|---|--:|--:|
| The longest wait, s | 480 | **266** |
| The limit, from bare TCP on the same machines | 179, at 3.73 GB/s | 145, at 4.62 GB/s |
| The night over the limit | 2.7 times | **1.8 times** |
| The export exists: half, 90%, the last, s | 2.2, 2.7, 2.8 | 1.3, 1.7, 1.8 |
| The first byte has come | 3.9, 5.1, 5.9 | 1.6, 2.0, 2.2 |
| The copy is verified | 463, 468, 480 | 219, 238, 266 |
| Reads before the night: median and slowest 1%, ms | 16, 227 | 8.8, 49 |
| Reads in it | 28, 313 | 9.7, 53 |
| Transactions before the night | 115, refused | 51, 196 |
| Transactions in it | 266, refused | 60, **717** |
| Transactions committed | 90% | All |
| Marks for slowness that were set | 23 | 5 |
| Most that a host took from a storage node in the night | 63% | 15% |

Every copy and read was right. The night was **void**, since its first baseline was uneven. Read p99 was 1.07 times the baseline's over the night and 1.91 in its worst 30 s, and write p99 was 3.7 times, where the gate allows 2.

| Share of the cores' time until half had finished | Export nodes | Storage nodes | Partners |
|---|--:|--:|--:|
| Computing | 29% | 28% | 23% |
| System calls | 19% | 13% | 4% |
| The tunnel and the kernel | 29% | 25% | 17% |
| Awaiting the disk | 1% | 2% | 0% |
| Taken by the host | 13% | 5% | 10% |
| Idle | 10% | 28% | 46% |

The export nodes are now evenly busy, with 8 to 12% idle on each. Rendering takes 31% of their program's CPU, answering downloads 22%, and following the writes 13%.
**The tail of 28 s is the partners' own.** The last eight ran on the two machines whose hosts took 34% and 22% of the CPU, and the export nodes were three quarters idle meanwhile.

## One write for each row, and a node killed

The same build then ran once more on those machines, on a new table, with `--warmup 45s --seed 6304 --slow 1335s --expect-losses 1`. A further partner took 22 minutes, in which 50 million row writes were offered.
A storage node was killed 102 s into the night, and started again 20 s later.

**Every promise but that on latency was kept.** All 41 copies were right, through 410 dropped links, and so were 50 million reads. No write was lost, 99.6% of the transactions committed, and the cleanup took 2.7 s.
The longest wait was 238 s, or 1.6 times the limit, and the median 211 s. History peaked at 21 GB in all nodes together.

| Median and slowest 1%, ms | Before the night | In it | After it, the slowest 1% |
|---|--:|--:|--:|
| Point read | 9.3, 44 | 11.7, **153** | 39 |
| Transaction | 49, 117 | 67, **6,849** | 157 |

The night was void, since both baselines were uneven, but its latencies are far beyond the gates. They came in stretches, and did not grow with the history: in the last 100 s, read p99 was 32 to 53 ms in nearly every window.

| Seconds into the night | What happened | What the hosts took |
|---|---|---|
| 390 to 420 | Reads took seconds, or were not sent. | 64% of one storage node, and 35 to 59% of three of the load's machines |
| 580 to 655 | Over 1% of the writes were refused. | 44% and 22% of two storage nodes, and 30 to 42% of three of the load's machines |
| 940 to 985 | The same | 20 to 42% of one storage node, which we had first overlooked |

The causes were [uneven leaders](even-leaders.md) and [too few workers to apply their entries](apply-workers.md).

## The settlement night with cheap observers

Do [the fixes to a saturated tier](saturated-tier.md) and [adopted effects](observing-effects.md) end that regression? Both nights had the same command and seed as above, once each, on new machines.
For the second we took the 31 of 50 machines that lost least in 15 s of spinning, and the partners' had 6 cores. That helped little, since the hosts' theft moves within minutes.

| | `24873e80`: the tier's fixes | `6544645d`: effects and longer files too |
|---|--:|--:|
| Partners in time, of 600 | **0** | **386** |
| Slices sized: half, 90%, the last, s | 32, 44, 45 | 6.2, 7.8, 12.5 |
| Slices verified | 67, 101, 150 | 15, 50, 106 |
| Whole copies verified | 259, 261, 262 | 189, 190, 191 |
| Copies finished, of 1,200; 31 GB on the wire | All | All |
| Transactions committed | **97.8%** | **98.1%** |
| Read p50 and p99 in the night, ms | 21, 5,538 | 20, 514 |
| Most that a host took from a storage node | 58% | 27% |
| Export nodes' cores before the night | 4.0 | 0.9 |
| Cleanup, s; the limit is 60 | **62** | **69** |

| The two surviving export nodes, from 20 to 70 s | `24873e80` | `6544645d` |
|---|--:|--:|
| Computing | 44% | 45% |
| System calls | 16% | 13% |
| The tunnel and the kernel | 13% | 19% |
| Awaiting the disk | 2% | 1% |
| Taken by the host | 8% | 13% |
| Idle | 17% | 9% |

**The regression is over, and both nights still failed.** The second took 191 s. A whole copy's own link needs about 55 s, and the earlier limit of 50 s for the cores was reckoned with all four of each, where the program gets 2.1 to 2.5.

- **The last slices were the largest,** since the smallest go first. Of the far partners 294 of 296 were in time, of the middle ones 92 of 266, and of the near ones none of 38. At about 15 CPU seconds a GB, 20 GB of slices take the survivors 70 to 100 s.
- **The whole copies had what the slices left,** and ran at their links' speed only for the last 25 s.
- **The refused writes came while the zone was dead.** Every commit then needs both survivors, and some had lost half of their CPU.
- **The cleanup waited for the export node that returned,** which [never caught up](bugs/export-node-never-catches-up.md). That fix has not run on machines.

## Where a delayed request waits

Nodes now log which step of a request took over 200 ms, at which node and range. In the wide night on machines, which steps make the stretches of slow writes? One machine has no hosts that take a node's cores for half a minute, and no price for a packet.

Each night ran once, on other machines than the rest. The last two had a baseline of 180 s. In the second, every storage node dumped its goroutines each 4 s. The third ran on the quietest 38 of 50 machines, and its first load machine had 4 cores.

| | `70eaf947` | `7d2b7d24` | `6544645d` |
|---|--:|--:|--:|
| What it adds | The log | [Workers for leaders](apply-workers.md), leaders placed by CPU, and effects | The block cache kept beside snapshots |
| Seed | 6305 | 6306 | 6307 |
| **CPU that the hosts took from storage nodes, in the mean** | 5.6% | 15.4% | 13.6% |
| Loading, s | 81 | 172 | 143 |
| The longest wait, s | **213** | 445 | 353 |
| The limit, from bare TCP on the same machines | 149 | 174 | 199 |
| The night over the limit | **1.4 times** | 2.6 times | 1.8 times |
| The export exists: half, 90%, the last, s | 2.6, 2.6, 2.6 | 2.8, 3.1, 3.1 | 27, 27, 27 |
| The first byte has come | 3.0, 3.6, 3.6 | 4.9, 5.3, 6.1 | 29, 33, 33 |
| The copy is verified | 205, 208, 213 | 370, 438, 445 | 313, 346, 354 |
| Reads before the night: median and slowest 1%, ms | 14, 100 | 30, 1,720 | 27, 582 |
| Reads in it | 13, 74 | 31, 7,373 | 37, 1,196 |
| Transactions before the night | 92, 578 | 241, refused | 301, refused |
| Transactions in it | 89, 762 | 1,188, refused | 1,114, refused |
| Transactions committed | 99.9% | **82%** | **87%** |
| Verdict | Void | **Failed** | **Failed** |

| Export nodes' time, until about half had finished | `70eaf947` | `7d2b7d24` | `6544645d` |
|---|--:|--:|--:|
| Computing | 27% | 24% | 27% |
| System calls | 19% | 15% | 18% |
| The tunnel and the kernel | 28% | 27% | 30% |
| Awaiting the disk | 1% | 1% | 1% |
| Taken by the host | 11% | 16% | 13% |
| Idle | 15% | 18% | 11% |

Every copy and read was right in all three, and no write was lost. The first has a tail of only 6 s. In the others, hosts took up to 49% of the partners' machines.

**The live load alone fills these storage nodes.** With no exports they are 72 to 78% busy, and a task waits for a core nearly half of the time. So the last two nights refused writes in their baselines too.
In the third, one node's disk also stalled, with 47% of its time spent waiting, and up to six nodes were marked as slow at once. The others then led up to 66 ranges, where an even share is 41.
The delays were between commit and apply on those. In one dump, over 40 of a node's goroutines waited for the locks of Pebble's block cache, which has 16 shards on four cores.

### The builds or the hosts?

The two failed nights had both the new code and noisier hosts. So the builds took turns on the third night's machines and table, under one unbroken live load with no exports. Every 108 s all nodes were killed together, and started with the other build.

| From 70 to 100 s after each start | `6544645d` | `fa28ea1f`, before these changes |
|---|--:|--:|
| Transactions committed, % | 94, 83, 80 | 59, 61, 79 |
| Read p99, the median of the windows, ms | 219, 293, 295 | 289, 235, 212 |
| CPU that the hosts took from storage nodes, % | 11, 12, 14 | 14, 16, 12 |

**Neither build carries this load on hosts that take an eighth of the CPU, and the new one is no worse.** It is weak evidence of a gain: the caches were still filling, the first turn had had two minutes more for that, and the old build's worst turns had the most theft.
All 18.6 million answered reads were right, and no write was lost in the five restarts. After each, reads failed for 25 to 60 s, and writes had not recovered by the next.

### What stands in the way

1. **The storage nodes have no slack at this load.** The hosts took 5% in the two nights that committed over 99.8%, and 13% or more in those that failed. The gates need a baseline's read p99 under 50 ms, which only the quietest machines gave. Reading rows from the store takes a quarter of the program's CPU, and the tunnel and the kernel a fifth of the machine.
2. **The block cache's locks** may turn a full core into a queue. Pebble fixes the number of shards by the cores. Fewer lookups for each row, or a bound on the workers that are not waiting for the disk, have not been tried.
3. **The export nodes are at 1.4 times the limit** on quiet hosts, and rendering is the rest.

## Both builds on the same machines

Every comparison with release 0.5 so far has had different machines for each build, and the hosts differ more than the builds may. How do the two compare on the same ones, in the settlement night and in the wide night?
And does the export node that returns now catch up in time for the cleanup? One machine cannot say, since its nodes share a disk and a page cache, and its packets cost nothing.

The settlement nights have seed 6302, as before. The wide nights have seed 6401, and the one with a long pin and a killed node has 6402.

### The settlement night

`05bb1002` ran first, and then release 0.5, once each, under the same bench. Each loaded its own table. The machines were not chosen.

| | Release 0.5 | `05bb1002` |
|---|--:|--:|
| Partners in time, of 600 | **0** | **419** |
| Of the near 38, the middle 266 and the far 296 | 0, 0, 0 | 8, 121, 290 |
| Slices sized: half, 90%, the last, s | 157, 201, 260 | 6.3, 7.7, 11.6 |
| Slices verified | 160, 204, 268 | 15, 41, 90 |
| Whole copies verified | 297, and three were given up at 300 | 157, 159, 160 |
| Transactions committed | **94.6%** | 99.99% |
| Reads before the night: median and slowest 1%, ms | 53, 623 | 13, 80 |
| Reads in it | 38, 1,040 | 17, 123 |
| Transactions before the night | 610, refused | 74, 377 |
| Transactions in it | 209, refused | 102, 3,244 |
| CPU that the hosts took from storage nodes before the night, and with the zone dead | 12%, 6% | 5%, 4% |
| Export nodes' cache at its peak, GB | 41 | 14 |
| Loading, s | 40 | 66 |
| Cleanup, s; the limit is 60 | 10 | 43 |

| The two surviving export nodes, from 20 to 70 s | Release 0.5 | `05bb1002` |
|---|--:|--:|
| Computing | 37% | 49% |
| System calls | 22% | 12% |
| The tunnel and the kernel | 19% | 23% |
| Awaiting the disk | 2% | 2% |
| Taken by the host | 3% | 4% |
| Idle | 17% | 10% |

**The median slice came eleven times sooner, and the last copy about twice as soon. Both nights failed their deadlines.** The new build passed every other gate but those on latency, which its baseline made void.
The hosts took more in the baseline of 0.5, which was also still compacting its load, so the figures before the night flatter the new build. Loading and cleanup are slower than they were.
The returning export node did catch up. The survivors' cores are still the limit.

### The wide night

Release 0.5 ran first, and then `15483355`, once each, with `--baseline 180s --seed 6401`. Each loaded its own table. The bench for 0.5 was that of `05bb1002`, so the later night also has [a client that keeps late calls with a busy leader](bugs/backlog-after-stall.md).
Bare TCP carried 2.93 GB/s between these machines just before the first night, which makes the limit 228 s. One export node sent half as much as the rest in that test, so the limit may be up to a tenth too long.

| | Release 0.5 | `15483355` |
|---|--:|--:|
| The longest wait, s | 380 | **288** |
| The night over the limit | 1.7 times | **1.3 times** |
| The export exists: half, 90%, the last, s | 3.7, 3.8, 3.8 | 1.9, 1.9, 1.9 |
| The first byte has come | 6.0, 6.1, 8.7 | 2.9, 3.5, 3.6 |
| The copy is verified | 345, 379, 380 | 260, 285, 288 |
| Transactions committed | **68%** | 99.9% |
| Reads before the night: median and slowest 1%, ms | 53, 313 | 16, 75 |
| Reads in it | 57, 313 | 18, 133 |
| Transactions before the night | 672, refused | 98, 856 |
| Transactions in it | 7,307, refused | 117, 5,439 |
| What the stores grew by, GB | 33 | 7.8 |
| CPU that the hosts took from storage nodes: the mean, and the worst node | 8%, 40% | 7%, 14% |
| Verdict | **Failed** | Void |

| Share of the cores' time in the night | Export nodes, 0.5 | `15483355` | Storage nodes, 0.5 | `15483355` |
|---|--:|--:|--:|--:|
| Computing | 28% | 30% | 28% | 33% |
| System calls | 17% | 19% | 16% | 15% |
| The tunnel and the kernel | 24% | 30% | 25% | 25% |
| Awaiting the disk | 1% | 1% | 2% | 1% |
| Taken by the host | 10% | 14% | 9% | 7% |
| Idle | 19% | 7% | 19% | 18% |

**Release 0.5 cannot carry this live load at all, and the new build just can.** The former refused writes in every window, before any export too. It had the worse single machine, which may explain a part of that.
Every copy and read was right in both, and no write was lost.

The new build's night is void, since its baseline's read p99 was over 50 ms. For the first 110 s of the downloads, read p99 was 46 to 98 ms in each window, as it had been before them, and the hosts took at most 10% of any storage node.
Then they took 34%, 18%, 15% and 14% of four, leaders moved to the others, and the slow windows began. So the night's 1.78 times cannot be blamed on the exports or cleared of them.
The last 30 s of the wait were again the partners' own: hosts took a third of one of their machines.

### A long pin and a killed node

Does the last build keep every promise in one night, with a write for each row and a node killed? That takes the same machines for half an hour. We will start 40 machines of 4 cores, and give the storage nodes the 16 that do most in 15 s of spinning.

`91b4a9d2` ran once, with `--warmup 100s --baseline 180s --seed 6402 --slow 1335s --expect-losses 1`. A storage node was killed 109 s into the night, and started again 20 s later. Bare TCP carried 2.80 GB/s, which makes the limit 239 s.

**Every promise but that on latency was kept, as in the first such night.** All 41 copies were right, through 410 dropped links, and so were 54 million reads. No write was lost, 99.9% of the transactions committed, and the cleanup took 2.7 s. History peaked at 21 GB in all nodes together.

| Phase, in seconds from the request | Half of the partners | 90% | The last but the slow one |
|---|--:|--:|--:|
| The export exists | 2.8 | 2.8 | 2.8 |
| The first byte has come | 4.3 | 4.4 | 4.4 |
| The copy is verified | 281 | 295 | **298**, or 1.25 times the limit |

| Share of the cores' time while the forty downloaded | Export nodes | Storage nodes | Partners |
|---|--:|--:|--:|
| Computing | 26% | 29% | 21% |
| System calls | 19% | 13% | 5% |
| The tunnel and the kernel | 27% | 25% | 17% |
| Awaiting the disk | 1% | 2% | 0% |
| Taken by the host | 18% | 11% | 18% |
| Idle | 9% | 20% | 40% |

| Median and slowest 1%, ms | Before the night | In it | After it, the slowest 1% |
|---|--:|--:|--:|
| Point read | 14, 94 | 18, **150** | 123 |
| Transaction | 100, 397 | 129, **3,768** | 700 |

The night is **void**, since the baseline's read p99 was over 50 ms. Its ratio for reads was 1.59 over the night, and 5.5 in the worst 30 s.
**Choosing the machines failed again:** the hosts took at most 4% of these sixteen in the spinning, and five minutes later 12% in the mean and 49% of one.

| Seconds into the night | Read p99 of the 5 s windows, ms | The hosts' share of storage nodes: the mean, and the worst |
|---|--:|--:|
| 365 to 435, with writes refused | 180 to 1,262 | 16%, 41% |
| 650 to 740 | 59 to 108 | 12%, 59% |
| 840 to 990, with writes refused | 123 to 569 | 14%, 54% |
| 1,230 to 1,300 | 51 to 175 | 7%, 14% |

Reads were as quick near the end of the pin as before it, so the history does not slow them. The worst stretches had the highest mean theft, and only one slow partner was downloading in them. That points to the hosts, but a night with no pin was not run beside it.

### What stands in the way now

1. **No baseline on these machines has been both quick and even, in eight nights.** The program needs 1.8 of a storage node's four cores and the tunnel and the kernel one more, so a stolen core leaves no slack. [Spare threads](spare-threads.md) raised what a node can carry, but its CPU for each request fell by only about 2%.
2. **The wait is 1.25 to 1.3 times the network's limit,** and the export nodes have under a tenth of their cores idle. System calls and the tunnel take nearly half of them, and the hosts a sixth.
