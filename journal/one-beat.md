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

**The pace is ten times the mean wait for a core, less 250 µs, and at most 5 ms.** A goroutine sleeps for about 5 ms on a timer that wakes it as a packet would, and sees how late it is.

- The mean has a time constant of 1.5 s, and a pace acts within about 0.1 s. The gain around the loop is about two, so it settles without overshoot. A test holds it to that, with a lag and with noise.
- A wait counts for at most 3 ms, so a host that stalls for 20 ms in every 120 sets no pace.
- **The pace is scaled down below 8,000 frames a second, and is zero under 3,000.** A write waits for about twelve beats. On a machine that other programs have filled, a node with a few clients would pay that and fill no batch.

It is zero in simulated time, where no sleep ends late. So a test can fix a node's pace, and random lives run at 5 ms too. The first of those found [a panic](bugs/leaving-node-answers-itself.md).
