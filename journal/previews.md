# Two rounds for a commit

## Problem

A transaction on several ranges took three Raft rounds: prepare, decide and apply. On the reference cluster its median was 48 ms, against a target of 20.
[Trimming](live-cost.md) had saved only 5% of the CPU, and we concluded that only fewer commands and rounds could halve it.

**We removed the third round. On one machine the median fell by a quarter, and CPU by about 3%.** So that conclusion was wrong.
On the reference cluster, together with other changes, the median was 39 and 50 ms in two baselines, and the nodes used 19 and 21 cores. Both targets are missed.

## Options

The table counts what a client waits for, when the coordinator leads the anchor. Only the last two rows were built. The rest is arithmetic.

| Option | Hops | Syncs | Against |
|---|--:|--:|---|
| Three rounds | 10 | 3 | |
| A coordinator's transactions of one tick share an entry in each range | 10 | 3 | A node has 520 transactions a second for 380 ranges. In 5 ms it sends about ten prepares, which seldom have a range in common. |
| Answer once it is decided, and let a read resolve the locks that it meets | 6 | 2 | With Zipf 0.99 about a quarter of reads are of rows that are always locked. Each would wait for two more hops. |
| Parallel commits: the decision goes out with the commits | 8 | 2 | It keeps every entry, and an anchor can no longer abort an orphan alone. |
| Parallel commits, with previews | 8 | 1 | A timestamp that readers have seen must be durable, so it must be fetched before the prepares. That takes the two hops that the decision took, and hot keys overtake it. |
| The anchor prepares and decides in one entry | 8, with previews | 2 | It saves one command in seven. But the anchor would have to check the timestamp against previews, which its followers do not have. |
| Previews | 8 | 2 | A new leader must hold back some reads. |
| **Previews, with commits that ride on the next proposal** | 8 | 2 | The same |

## The design

The prepares and the decision already make a transaction durable, so the third round only made it visible. Now the coordinator sends each participant two messages at once.
The leader answers the first from memory, as soon as readers see the writes, and then the client is answered. It holds the second until the range's next proposal or tick,
and answers that once it is in the log. Only then may the decision be forgotten.

A held commit goes ahead of any later command, so the log has the order that it would have had anyway. No entry changed its form or its meaning.

| Hazard | Rule |
|---|---|
| Sharers must be shown in timestamp order. | A preview is a second copy of the key's queue, run by the same code. It learns each outcome no later than the log does. |
| A later prepare could commit beneath a write that was shown. | Its answer carries the preview's highest timestamp, beside the floor that all replicas agree on. |
| A new leader does not know what was shown. | Rows with a holder from an earlier term are in doubt, and are not read until those holders are gone. The same holds after a split. |
| A prepare under the new leader could commit beneath what the old one showed. | If it shares a row that is in doubt, it takes its timestamp after the answer. |
| A deposed leader lacks the prepare, and would take it for applied. | Without a lease, the message goes through the log as before. |
| The anchor's table is deleted, and the log aborts what was shown. | The range drops its previews. |

**The price is in availability.** A read used to need only its own range. A row in doubt also needs the anchors of the transactions that hold it,
so if an anchor has lost its majority at the same time, that row gets 503 until it returns.

## Measured

The host was a 32-core AMD EPYC guest, so busy with other jobs that one build's median ranged from 10 to 22 ms. So two clusters of four nodes, and their clients,
ran **at the same time** on the same 6 cores. Each row is one such pair. CPU is from `/proc`, over 8 s. The old build is the parent of `62d793c`.

    tidemark bench --rows 200000 --ranges 32 --partners 0 --reads 1500 --writes 3000 --baseline 10s --skew S

| Skew | Builds | Nodes' cores | Write p50, ms | Write p99 | Read p99 | Mean of the last step | Writes to peers for each transaction |
|---|---|---|---|---|---|---|---|
| 0.99 | Old, and `62d793c` | 2.22, 2.14 | 14.1, 9.9 | 42, 48 | 7.5, 9.0 | 5.9, 1.6 | 22.9, 20.7 |
| | | 2.36, 2.29 | 26.0, 18.6 | 84, 68 | 12.8, 11.6 | 11.5, 4.5 | 19.0, 17.7 |
| 0 | | 2.40, 2.30 | 23.7, 20.5 | 84, 79 | 13.6, 19.5 | 10.5, 3.7 | 18.7, 16.4 |
| | | 2.25, 2.23 | 14.0, 11.0 | 36, 48 | 6.5, 10.1 | 5.2, 1.3 | 21.5, 20.0 |
| | | 2.31, 2.29 | 21.0, 15.3 | 80, 62 | 13.2, 12.2 | 10.5, 2.9 | 18.9, 17.6 |
| 0.99 | Commits proposed at once, and `62d793c` | 2.28, 2.18 | 12.6, 12.4 | 36, 37 | 7.4, 7.9 | 2.3, 2.0 | 22.4, 20.1 |
| 0.99 | `62d793c`, and one message in place of two | 2.24, 2.18 | 11.8, 11.1 | 33, 46 | 6.5, 8.2 | 2.1, 1.8 | 20.1, 19.1 |

So previews give the latency, and riding gives 4% of the CPU, which a little more than pays for the second message. **These runs show no gain at p99,** which moved both ways.
The last build was unsafe, since it forgot decisions without knowing that they were logged. It bounds what a cheaper confirmation could save, at 3%, so we did not build one.

One cluster by itself, at a reference node's rate of writes, gave medians of 13.3 and 10.1 ms with Zipf keys, and 11.7 and 8.6 with uniform ones, in the host's quietest minutes.
Its p99 was worse in both, at 45 against 25 ms and 36 against 20. In two later comparisons with uniform keys it was better: 36 and 42 against 50, and 22 against 34. We did not find a cause.
Links and the log were at their limits in those runs, so both builds made the same 7.7 writes to peers and about 0.85 syncs for each transaction.

With one of five nodes killed for 4 s, in five pairs, no request failed. The longest read was 721 to 770 ms before, and 692 to 860 ms after. The longest write was 819 to 1,401 ms, and 848 to 995.
In those runs a commit on a row in doubt is logged at once, and so is one that has to find a new leader.

## Checks

The [simulation](simulation.md) now previews, holds commits back, reads a row just after its write is answered, and topples leaders just after a preview. Bugs were planted one at a time.

| Planted bug | Seeds that fail |
|---|---|
| A preview is answered before its turn | 59 of 64 |
| A row in doubt is read | 9 of 64 |
| A decision is forgotten before its commits are logged | 6 of 64 |
| A prepare ignores the previews' timestamps | 4 of 64 |
| A prepare keeps its early timestamp on a row in doubt | 1 of 400, and 0 of 64 before leaders were toppled. A scripted test holds this rule too. |
| A range that is opened puts nothing in doubt | 0 of 64. It is harmless, because an election follows. |

The simulation also found one real bug, in 1 of 2,000 seeds. An attempt counted as running until its commits were answered, so one lost answer kept its decision for ever. It now ends by itself.

At `d51e80d`, seeds 1 to 2,000 pass. So does `go run ./cmd/faults --duration 0 --seed 23 --export-nodes 0`, with 29 faults and 573,472 operations.

## Wrong guesses

- **That cost follows commands.** Two fifths of the commands lost their own Raft round, and CPU hardly moved. System calls and Go's scheduler were nearly two fifths of the profile before and after, and
  Raft's goroutine under a fifth. A busy node sends as many packets, and syncs as often, as its limits allow, whatever they carry. Only lower limits save CPU, and with two hops and a sync fewer, those now cost less latency.
- **That held commits would need a new kind of entry.** Entries that are proposed together already share their message and their write.
