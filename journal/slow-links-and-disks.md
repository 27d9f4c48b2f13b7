# Slow links and slow disks

## Problem

[The governor](isolation.md) steers one rate by latency. That works for the CPU, where harm grows with the rate. A link or a rationed disk does no harm
until it is full, and a tenth of a second beyond that is a queue of tens of milliseconds. On four machines, links of 200 Mbit/s gave reads 100 times their
baseline in the first 5 s. Disks of 30 MiB/s took read p99 from 6 to 265 ms over the night, and write p99 to 6.7 s.

Each line below is one night of 40 partners. *Local* means four processes in network namespaces, with a token bucket on each link, or with ext4 on a mock disk
that serves one queue from memory. The local rig found the mechanisms. **It also hid the two things that mattered most:** noise, and disks that are quick until they stop.

## The link

Four machines held to 200 Mbit/s, which is 25 MB/s. Read p99 in ms.

| Design | Without exports | Over the night | Worst 5 s | Seconds |
|---|--:|--:|--:|--:|
| Latency alone, from 50 MB/s (`411ebb1`) | 3.5 | | 357 | 61 |
| Measure the link with bursts, and stay at 0.7 of it (`21c335b`) | 7.9 | 17.9 | 337 | 113 |
| A smooth ramp from 6 MB/s, watched by echoes | 5.5 | 8.5 | 34 | 51 |
| And it climbs only while it is the tightest limit (`31972f4`), twice | 12.7; 6.2 | 11.4; 7.5 | 13.4; 8.8 | 50; 60 |
| And it allows for noise (`ff677d7`), twice | 8.0; 5.9 | 8.6; 10.7 | 11.8; 15.4 | 69; 70 |

The second had a table a third larger, and began with measures from before the links were narrowed. The first was on another day.
Allowing for noise may have cost some latency, since a full link is now noticed later; two runs each cannot say.

**Bursts were the wrong guess.** Locally they read 23 to 25 MB/s nearly every time. On the machines they read 3 to 14. Timing plain posts showed why no tuning would help:
with no cap at all, 1 MiB took 30 ms between some pairs, against 51 with it. A burst measures how one TCP flow starts. It cannot tell a narrow link from a wide one.

The ramp needs no model of the link. It grows by half each second, so one that has just become full queues 2 ms in the first tenth. The pings that the transport sends
anyway come too seldom and too late to see that, so a node sends its own echoes, and only while it climbs.

| What failed | Cause | Change |
|---|---|---|
| The ramp stood at 35 MB/s on a link of 25 | It grew while 70% of it was used and the share was what held sending back. Then the share rose. | It grows only while it is the limit, and 85% used. |
| On 16 busy machines it stayed at 6 to 15 MB/s, on course for half an hour | Five echoes in a row at 1.5 times the median are common there. Frequent false alarms all come at the same speed, and so confirm one another. | The bar is the 80th percentile and a margin, less this node's own waits for the CPU, for 50 margins (`2ba5a36`). About 50 alarms in 90 s became one in a night. |
| Three test nights on two cores took 46 to 52 s for a copy, against 26 to 31, and one failed | Each 8 KiB waited in two queues, and so twice for a starved scheduler. We first blamed the tests' overlap, and a model-run review rejected that. | With credit in hand the second queue is passed at once, and writes grow with the margin: 33 s. The narrow links were not run again. |

It costs time at the start: 6 s to reach 72 MB/s, and about 30 s on those 16 machines, where each node climbs only while the partners wait for it.
**Not tried:** starting from what the other nodes have found. A node with no peers still cannot see its link fill.

### A list that filled the link

Of the last two nights above, the second failed. Locally, on a quiet host, read p99 then stood at 5 to 7 ms against 1.2 to 1.6, while every signal of the governor was calm.
A packet capture showed the link full for 30 to 40 ms at a time, about once a second, and each time behind one answer of 240 KB.
It was `GET /v1/exports`, which the benchmark polls during a night and not in its baseline, and which the status page polls too.
It listed 200 ended exports, each with a URL for every node. So it grew with each night on a cluster, and by our reckoning reaches 600 KB on 16 nodes and 2.4 MB on 64.

| Option | Verdict |
|---|---|
| Have the benchmark poll less | It would hide what an open status page does. |
| Compress it, or leave out the URLs | Smaller, but still a burst on a large cluster. The second changes the interface. |
| **Send long lists through the link's queue** (`debe07c`) | Kept. It covers the lists of pieces too, which forty partners ask for as a night begins. |
| **Keep 64 ended exports in the catalog** (`debe07c`) | Kept. The capture also showed the catalog going whole to each node at each change, 35 KB at a time. |

With 240 exports listed, read p99 over the night was 3.5 and 5.3 times its baseline before. With both changes it was 1.3, on a busy host, and 1.6.
The old build on the shortened catalog gave 1.4, also on a busy host, so we cannot say how much is due to each. **We have not shown that this was the cause on the machines,** though there too later nights on a cluster were the worse ones.
The governor could not see it: its signals are the 70th to 98th percentiles of a tenth of a second, and resting exports did not stop the polling.

## The disk

Tracing the mock disk's requests showed three causes.

| Cause | Change (`21c335b`, `62288f6`) |
|---|---|
| The cache's files gathered 160 MB of dirty pages, which the kernel then wrote at once, ahead of the log. | Renderings go straight to the disk, 64 KiB at a time, one step at once. Those steps also time the disk. |
| Scans read 256 KiB ahead, and then left it to the kernel, which on the test machines may read 5 MiB. | Scans read ahead 64 KiB, as they come to it. |
| A compaction in the baseline raised it fivefold, and exports grew into that room. | On a slow disk they get a quarter of its time. |

That was enough locally: the worst 5 s went from 808 ms to 19, which is what a compaction alone gave. The machines' disks are rationed instead. They take 64 KiB
in a third of a millisecond until the allowance is spent, and then stop for a tenth of a second or more. Four of them at 30 MiB/s, with less memory than data; p99 in ms:

| | Reads: without exports, night, worst 5 s | Writes, likewise | Windows with writes over 0.3 s |
|---|---|---|---|
| Before (`d8c1ce3`, another load) | 6, 265, 3,000 | 147, 6,700 | |
| The three changes | 22, 29, 323 | 117, 1,809, 2,945 | 33 of 44 |
| Repeated stalls count as slowness; one machine's disk was bad | 28, 49, 496 | 163, 1,670, 5,040 | 32 of 67 |
| Reads from memory are free, and flushes keep their rests after a start | 6.5, 8.2, 50 | 36, 1,369, 2,018 | 15 of 37 |
| Flushes are paced by bytes too (`31972f4`), with 1.25 GiB of memory | 7.9, 8.8, 290 | 34, 3,189, 5,350 | 4 of 37 |
| Two pieces at a time, and a higher floor (`ff677d7`) | 7.5, 8.8, 128 | 39, 1,215, 2,100 | 4 of 31 |

Writes were still unprotected, and we put that down to the store's own work. That was half right: [one ration for the disk](disk-ration.md) has the rest.

| What failed | Cause | Change |
|---|---|---|
| Two earlier attempts: slow syncs as distress, and writing the cache back as it grew | The second did not wait for each step, and neither touched scans or flushes. | Not kept. |
| Flushes ran at full speed for a minute after each start, and for a second in every five | Pebble's first memtables are tiny, and we counted them. Replicas save every 5 s, and we judged the rate over 1. | Their size counts, and the rate is over 10 s. |
| Rests of up to 16 times their length on a disk that stalls | The store fell behind, and then rushed. | They only double. |
| Charging the disk's time to the one share | A node with a poor disk held every partner up, though its rows were in memory. | The disk has its own queue, and a read is free if the process has read nothing. |
| A node was killed for memory | We had given it 1 GiB, with 256 MiB for rows. The manual asks for twice that. | None. |
| **Forty partners at different offsets nearly stopped:** 819 MB in a minute, against 25,000 before, and one waited 88 s for a byte | An independent check found it. All writers shared the disk step by step, so each outlasted its caller, and its work was thrown away. | Two pieces at a time, each seen through; no borrowed copies; a higher floor (`ff677d7`). 52,000 MB in two minutes, against 45,000 before, and 9 s. |
| With the kernel's cache emptied every 4 s, seven partners made 15 copies in 200 s, against 167 before, and some took over 180 s | The same check. We priced the disk by the median write, which includes its wait behind compactions. | The quickest fifth sets the price (`6f58906`): 25 copies. The rest is the cost of a quarter share. The rationed disks were not run again. |

## A load that gave up

On 16 slow machines, one load of 50 million rows failed after 30 s without a commit. Followers were half a minute behind in applying, and leaders had been moving to them.
A follower counted as fit to lead if it was within 1,000 entries, and a load's entries are large. It now must also apply within half a second (`0bf1190`).
The next load finished, but so might that one have: **we did not show that this was the cause.**
