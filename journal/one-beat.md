# One beat for the live path

## The problem

In the settlement night nine storage nodes share twelve cores. At `027a84c0` a write took 170 ms in the mean and a read 21, with 11.1 cores busy, and the night was too slow to judge.
A node spends whatever CPU there is on smaller batches. With 20 cores it used 17 for the same load, and with half the load it still used 10.8 of 12.

| Row writes a second | Cores given | Cores used | µs a row | Write, ms |
|--:|--:|--:|--:|--:|
| 15,000 | 12 | 10.8 | 720 | 75 |
| 30,000 | 12 | 11.2 | 373 | 205 |
| 30,000 | 20 | 17.0 | 568 | 66 |

[Spacing only the links](fewer-packets.md#fewer-packets-while-cores-are-short) had not helped, since the other stages took up what it freed. A prototype then gave each stage a fixed gap of its own. These are medians of five turns in one cluster.

| Prototype | µs a row | Write, ms | Read, ms | Packets a transaction |
|---|--:|--:|--:|--:|
| Unchanged | 369 | 170 | 20.7 | 20.3 |
| Two threads a node | 364 | 66 | 9.0 | 14.6 |
| 3 ms for rounds, links, syncs and verdicts, and 2 ms for reads' questions | 368 | 60 | 5.8 | 5.2 |
| Both | 340 | 49 | 4.4 | 5.4 |
| Both, and the preview and the commit in one message, which was unsafe | 326 | 53 | 3.9 | 5.4 |

## The design

**With a pace, a node's stages run only at beats.** One goroutine runs the Raft round, then sends the batches for the meta leader, then the reads' questions, and then writes the links.
Each stage takes up what the one before has queued, so that costs one wait where separate timers would cost several, and a question shares its packet with Raft's messages.
The log needs no gap of its own, since only rounds give it work. Answers to questions, and reads that are passed on, still leave at once. The first work after a quiet spell does not wait.

The stages were already tasks of the node's [combiner](fewer-hand-offs.md), so the beat lives there. With no pace, nothing changes.

**The pace is four times what the mean wait for a core exceeds 250 µs by, and at most 5 ms.** A goroutine sleeps for about 5 ms on a timer that wakes it as a packet would, and sees how late it is.

- The mean has a time constant of 1.5 s, and a pace acts within about 0.1 s. The gain around the loop is under one, so it settles without overshoot. A test holds it to that, with a lag and with noise.
- A wait counts for at most 3 ms, so a host that stalls for 20 ms in every 120 sets no pace.
- **The pace is scaled down below 8,000 frames a second, and is zero under 3,000.** A write waits for about twelve beats. On a machine that other programs have filled, a node with a few clients would pay that and fill no batch.

It is zero in simulated time, where no sleep ends late. So a test can fix a node's pace, and random lives run at 5 ms too. The first of those found [a panic](bugs/leaving-node-answers-itself.md).

## What it gains

This is `f18a117e`, and the same tree with no pace, in turns on a quiet AMD EPYC guest. Nine nodes had twelve cores and two threads each, with 3 million rows and 10,000 reads a second.
The method is `scripts/write-cost`, which checks no answers. Each cell has three runs, and each run is the median of three turns of 2 s.

| Row writes a second | | Write, ms | Read, ms | µs a row | Packets a transaction | Pace, ms |
|--:|---|---|---|---|---|---|
| 30,000 | No pace | 81, 34, 40 | 11.0, 4.0, 4.8 | 373, 358, 365 | 14 to 16 | |
| | Paced | **25, 28, 37** | **2.7, 3.0, 3.9** | 335, 338, 343 | 6 to 10 | 1.0 to 1.7 |
| 60,000 | No pace | 256, 187, 243 | 36, 27, 37 | 192, 193, 195 | 6 | |
| | Paced | **47, 58, 58** | 5.1, 6.5, 6.3 | **182, 185, 184** | 2.2 to 2.6 | 2.4 to 3.2 |

The targets were 35 and 3 ms at 30,000, which two runs of three met, and 60,000 row writes with writes under 150 ms and 190 µs a row, which all three met. Without a pace, two of the three runs fell behind that load.
The settlement night has 20 million rows, and was not measured at that size. Nor were these runs repeated without the limit of two threads. In one turn of an earlier run at 45,000, fixed at 3 ms, a write took 40 ms without that limit and 53 with it.

On free cores the pace stays at zero. Two clusters of three nodes, side by side at 9,000 row writes, both cost 222 µs a row, with writes at 5.8 ms before and 5.7 after.
The same pair at 3,000, on a machine that other programs were swamping, had a pace of 0.2 ms, and writes at 4.8 ms before and 5.9 after.

## How the gain was chosen

Six nodes had six cores of a Xeon guest, and the settings took turns in one cluster. These are medians of three turns.

| At 30,000 row writes | No pace | Fixed at 1 ms | 2 ms | 3 ms | 5 ms |
|---|--:|--:|--:|--:|--:|
| Write, ms | 32 | 32 | 34 | 37 | 53 |
| Read, ms | 4.3 | 4.3 | 3.9 | 3.5 | 4.5 |
| µs a row | 181 | 174 | 172 | 162 | 152 |
| Mean wait for a core, µs | 894 | 730 | 606 | 450 | 440 |

| At 35,000 | No pace | A gain of 3 | 5 | 10, the first choice |
|---|--:|--:|--:|--:|
| Write, ms | 39 | 32 | 35 | 50 |
| Read, ms | 5.5 | 3.8 | 3.8 | 5.1 |
| µs a row | 165 | 155 | 150 | 150 |

A beat makes a burst of work, behind which the next goroutine waits. So the wait stops falling at about 3 ms, and a high gain goes on raising the pace for nothing. At 24,000 the pace stayed under 0.5 ms with every gain.

## Not kept

| Design | Result |
|---|---|
| Followers hold their entries eight times as long at a pace (`70789dfa`). | In four pairs side by side: 195 to 192 µs a row, 185 to 181, 239 to 236, and 246 to 243. That does not pay for a new leader having more to apply. |
| Raft's rounds run at once, and only the rest waits for a beat. | At 3 ms: 31 ms and 169 µs, against 37 ms and 162. Pacing all at 2 ms gives about the same. |
| Reads' questions leave at once. | In one quiet turn: reads at 1.9 ms against 3.1, for 15 packets a transaction against 9, and 7% more CPU. |
| Answers to questions wait for a beat too. | In one quiet turn: reads at 5.7 ms, and no less CPU. |

Those two single turns had a flaw that the final code lacks: the links' own ticker went on writing between the beats.

We did not cut allocations. A transaction makes about 800, which are a tenth of the profile, but no site is above 0.6%. Apart from sockets, no function of ours takes 2%.

## The night's read p99 still fails

One short night, of 4 million rows and with no fault, had every copy and read right, and all 200 partners in time. But **its read p99 was 2.4 times the baseline's, 36.9 ms against 15.5,** and its write p99 2.2 times, 152 ms against 69.
The prototype's had been 2.8 times, 91 ms against 33. The median read hardly moved, from 3.6 to 3.9 ms.

**We first blamed the neighbours,** since the export nodes and partners fill ten more cores of the same host. That was wrong, at least for plain CPU work. Eight processes that hashed on other cores, in alternate turns, left the mean read at 2.3 to 3.6 ms, against 2.1 to 3.3 in the turns beside them. No time was stolen in that night either.

The night gives the storage nodes themselves more to do. On six nodes, where the ratio was 1.8, profiles of 8 s before and in the night had 29.2 and 32.7 s of CPU.

| Added by the night | Seconds |
|---|--:|
| Applying writes, which now keep history | 1.2 |
| Heartbeats, which carry the catalog with its 400 exports | 0.5 |
| The meta leader's answers, of which 0.3 is under the lock that verdicts need | 0.4 |
| Saving buffers | 0.4 |

Nodes that were 85% busy have no room for that, and the tail grows first. A pin alone, with no downloads, gave 1.25 in one noisy run, so we suspect the catalog's bursts more than the history. That is not shown.
The next things to try are sending the catalog's changes and not all of it, and taking the meta leader's work for exports out from under that lock.

## Not tried

No run was on separate machines. A guest that is slow to wake even its idle cores would take that for a wait, and so would have a pace when it is busy. Its links are then usually spaced by 3 ms already.

## The rules at cluster version 6

The pace is zero while the mean wait for a core is under 0.25 ms, or the node sends under 3,000 messages a second. It rises with the wait, to at most 5 ms, and ends within seconds once the cores are free.

A write waits for about twelve beats, and a read for half of one, which is less than they would queue otherwise. `tidemark_pace_microseconds` shows the pace. If it stays above 3,000, add cores or storage nodes.
