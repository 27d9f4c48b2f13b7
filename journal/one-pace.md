# One pace for background work

## The problem

At `1dd3f3f` about 3,900 lines kept exports away from live traffic: [a governor that rested to take its baselines, a worker process at idle priority with lent sockets](isolation.md),
[a ramp for the link](slow-links-and-disks.md), [three judges of slow disks](disk-ration.md), and second homes for busy pieces. The reference rush took 341 s and still failed the gates.
Each mechanism steered by latency, which on these machines wanders by more than the harm that it was looking for. So the governor both throttled for nothing and missed real harm.

## What does the harm

We held the reference cluster at fixed paces, changing every 10 s within one night, so that drift fell on all of them alike. There were no export nodes. These are from the calm part of one night, near `3f95848`.

| Pace, in cores of a 4-core machine | 0.003 | 0.025 | 0.05 | 0.1 | 0.2 |
|---|--:|--:|--:|--:|--:|
| Read p99, ms | 11.5 | 12.5 | 14 | 14 | 18 |

The harm rises smoothly with the work, and no pace is free. Live traffic keeps these machines 70% busy, so requests already wait for cores, and each further busy core adds to that wait.
No priority helps, since much of the cost is in the kernel's network stack, which runs at its own. That gave two decisions. The work leaves the storage nodes where it can, [for export nodes](export-nodes.md).
What stays is held to a share of the machine's idle time, which the kernel reports without noise.

A link or a disk is different: it shows nothing until it is full, and then a queue. So there are two limits, and the pace is the lower.

## What went, and what each was worth

| Mechanism | Now | What its removal cost or gained |
|---|---|---|
| The worker, its lent sockets and batons (`201d17a`) | Gone | One node on four cores went from 38 and 44 s to 57 and 53 s. [Neither build passed the gates](one-machine.md#removing-the-worker). |
| Rests, to take a baseline in mid-export (`3f95848`) | The usual level comes from periods that had no work anyway. | Not measured by itself. |
| The link ramp (`3f95848`) | The I/O limit | With links of 200 Mbit/s, a rush took 50 s before, and 56 to 71 s after. See below for latency. |
| The three judges of disks (`3f95848`) | The same I/O limit | With disks of 30 MiB/s, 83 s before and 109 s after. Write p99 over the night was 46 ms before, and 1.26 times its baseline after. |
| Second homes (`7d62c5a`) | Gone | Not measured by itself. |

About 1,300 lines are left, of which the governor has 800, and the pacing of the store's compactions 280.
The price is plain: **a cluster without export nodes is slower than it was.** The reference rush takes 481 s against 341, and [a single busy node several times as long](one-machine.md).

## How the limits were set

| Build | Reference rush with no export nodes | Reads: night, worst 30 s, worst 5 s | Writes, likewise | Verdict |
|---|--:|---|---|---|
| Near `6038a59` | 371 s | 1.34, **1.55**, **1.56** | 1.72, **2.33**, **2.51** | Failed |
| `b4a1fdf`, with shared probes and a smaller share | 481 s | 1.11, 1.38, 1.49 | 1.14, 1.59, 1.69 | Void: the second baseline fell from 12.7 to 7.1 ms within 15 s |

The two changes were measured only together. In the first night the storage nodes used 2.3 cores more than in its baseline, which is more than their paces added up to.
We found work that no pace covered: each piece that a partner waited for sent its own probe to the node, to tell busy from dead, so a slower pace caused more probes.
They are now shared (`6822d14`). The share of a busy machine's idle time went to a twelfth for each idle core (`b4a1fdf`). The second night used 0.9 cores more than its baseline.

In the second night the rate swung between 7 and 420 MB/s, with a mean of 170. The CPU limit's floor alone allows 400 MB/s from 16 nodes, so the I/O limit must have held it for much of the night,
on links and disks that were far from full. We think that it takes the hosts' stalls for queues. [A model bears that out](#stalls-of-the-host).

## Slow links and disks

These had four storage nodes of 4 cores on separate machines, and no export nodes. Each line is one night.

| Limit | Build | Longest wait | Reads: night, worst 30 s, worst 5 s | Writes, likewise | Verdict |
|---|---|--:|---|---|---|
| Links of 200 Mbit/s | `1dd3f3f` | 50 s | 0.99, 1.04, 0.53 | | Void |
| | Near `d29cbd9`, before columns | 71 s | 1.01, 1.24, 1.18 | 1.47, 1.59, 1.78 | Void |
| | `0cd99cf` | 56 s | 1.46, **1.59**, **12.5** | 1.77, **4.6**, **12.5** | Void |
| | Again | 63 s | 1.38, 1.49, **6.7** | 1.64, **2.7**, **8.3** | Failed |
| | `aae922a`, with a limit for sending alone | 60 s | 1.23, 1.28, 1.19 | 1.51, 1.56, 1.52 | Passed |
| | Again | 68 s | 1.18, 1.32, 1.25 | 1.27, 1.51, 1.74 | Void |
| | Again, with a disturbed baseline | 50 s | 0.58, 0.61, 0.40 | 1.17, 1.19, 1.67 | Void |
| | `3938e4a` | 70 s | 0.88, 0.92, 0.99 | 1.30, 1.39, 1.71 | Void |
| | `5a602bf`, whose limit doubts isolated alarms | 47 s | 1.43, **1.52**, **1.66** | 1.63, 1.76, 1.91 | Void |
| Disks of 30 MiB/s, with 1.4 GB of memory | `1dd3f3f` | 83 s | | 46 ms over the night; 74 ms in the worst 5 s | Void |
| | `6d01e53` | 110 s | | 69 ms against 29; 176 ms in the worst 5 s | Void |
| | Near `6038a59` | 109 s | 1.13, 1.23, 1.20 | 1.26, 1.35, 1.44 | Passed |

**One I/O limit for all work was a mistake, which columns exposed.** They made sending a small part of the work, so the limit grew while rendering filled it, far past what the link could carry.
When the rendering paused, all of it went to sending, and one window had reads at 39 to 107 ms. We inferred this from the limits in the nodes' logs, and a model of it is now a test.
Sending now also passes a second limit of the same kind, which grows only while sending fills it. So the link ramp had been doing a real job.
An independent check then found that senders who had passed the link's limit gathered behind the pace, and left together. In its model 40 senders let out 4.4 MB in 10 ms, where the limit allowed 0.3. With `3938e4a` they let out 0.4.

The first disk night judged a period by the 80th percentile of its syncs. A rationed disk stops for most of a period, which makes one sync very slow and leaves the rest quick, so the governor saw nothing.
It now takes the worst sync, and needs two such periods in a row.

## Stalls of the host

Each alarm of the I/O limit cuts the pace to 0.6 times, and the limit then grows by only 2% a second. Each alarm also became the pace that the limit took for full, so false ones ratcheted it down.
The governor's model shows this with stalls of 300 ms that the work does not cause. Since `16fcc41`, an alarm far below the last full pace still cuts the pace, but the limit returns quickly,
and believes the lower pace only if the next alarm comes there too. The figures are the part of the room that work used in 5 minutes, as means of 20 seeds.

| A stall every | Never | 50 s | 20 s | 10 s | 5 s |
|---|--:|--:|--:|--:|--:|
| A wide link, before and after | 0.86, 0.86 | 0.75, 0.80 | 0.47, 0.65 | 0.19, 0.37 | 0.10, 0.14 |
| A link of 200 Mbit/s | 0.79, 0.79 | 0.68, 0.77 | 0.44, 0.68 | 0.23, 0.43 | 0.14, 0.18 |

The longest queue at the slow link stayed within a millisecond or two of what it was. A link that really narrows now costs one more alarm.
**This is only a partial cure, and has been measured only in the model.** Frequent stalls still starve the work, and the first alarm is always believed.
A rationed disk, whose alarms may come at varying paces, has not been tried with it.

## An idle machine that was taken for a busy one

The README's `dev` cluster loaded 265 MB, and then took ten writes a second while `pull` copied the table three times, on eight otherwise idle cores. Each line is one run.

| | Seconds for each copy | The export node's pace, in cores |
|---|---|---|
| Before | 17.0, 3.6, 11.1 | 0.05 for 10 s, then up to 0.7, then 0.2 |
| After `43bd5df` | 6.3, 1.2, 1.5 | 0.3 to 0.6 for the first copy, then 1.4 to 2.3 |

The second line also has a cheaper encoder, which the paces do not depend on. There were two causes.

- **The usual idle time was learnt during the bulk load,** and only readings without background work could correct it. Now three readings that are clearly above it replace it, since work cannot add idle time.
  The opposite error, where another program's load is blamed on the work, ends with a pause of 1.5 s after the work has had under a quarter of its allowance for 8 s.
- **One slow stretch at the disk set the pace that fills it.** We think that it was the partner's own sync of its copy. The limit then grew by 2% a second. On loopback work begins at any pace, so only a queue
  that comes while the limit itself binds now counts, and a limit that is not used grows back in full.

## Wrong guesses

- We blamed the first noisy nights on the storage nodes. The four machines that made the live load were 66% busy, and their own waits were in every figure. The nights here have eight.
- We expected an estimate of each slice's cost to be enough. The network stack and tunnels multiply it, so the CPU limit corrects itself by the idle time that it really finds.
- We expected one share of idle time to suit every machine. [Light traffic is not harmed by any pace](one-machine.md#the-allowance), so the share grows with the idle part of the machine.

## What is left

Rendering now [gives way inside its slices](one-machine.md#what-does-the-harm-on-four-cores), but a few steps of each piece still take up to 0.8 ms. On a storage node, a read can wait behind one.

## Scarce links and disks in release 0.2

Forty partners asked four storage nodes at once, on virtual machines of 4 cores, with no export nodes. Each line is one run.

| Limit on each node | Longest wait | Reads | Writes | Verdict |
|---|--:|---|---|---|
| A link of 200 Mbit/s; 1.2 million rows, 4,000 reads and 2,000 row writes a second | 47 s | 1.43, **1.52, 1.66** | 1.63, 1.76, 1.91 | Void |
| A disk of 30 MiB/s and 1.4 GB of memory; a million wide rows and 20 partners, with an earlier build | 109 s | 1.13, 1.23, 1.20 | 1.26, 1.35, 1.44 | Passed |

Each limit is found by meeting it, and live requests feel that. [An earlier section](#slow-links-and-disks) has the nights that failed on the way.

## The rules at cluster version 6

- **The CPU limit** is a share of the time for which the machine's cores would otherwise be idle: at most a fifth, or three quarters on a machine that is nearly idle. It never falls below 0.05 of a core, which is 25 MB/s of sending.
- **The I/O limit** watches round trips to peers, syncs of the log, and point reads. It starts at 10 MB/s, grows while work is using it, and falls, to as little as 1.5 MB/s, when one of those signals rises.

A node that listens on loopback has its partners on its own machine. If it shares cores with live traffic, it sends them 10 MB/s for each core that is usually idle, or 25 MB/s if that is more. Decoding that takes about a fifth of those cores.

A live request waits behind at most one background write of 128 KiB to the network, or of 64 KiB to the disk. A node with no peers has no round trips to measure, so it cannot tell when its link is full.

A voter that scans in place of lost observers may go as fast as a repair, since every partner waits for those rows. That [takes up to a quarter of a core](settlement-night.md#what-the-full-night-waits-for) beyond the pace, and falls to a tenth of that while the node keeps refusing writes.
