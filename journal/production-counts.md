# What pins, progress and saved state cost at production's counts

## Problem

A node in production has about 940 replicas of 80 pieces each. Forty instants give a range up to 820 buckets. The scale benchmark had one row in each
range and three instants, so it showed none of this. Reading the code suggested three costs:

- A pin made every range write a record for each piece and save itself, all at the same moment.
- A range saved its whole state, about 30 KB with 820 buckets, every 5 s.
- Each confirmation changed the catalog, which went whole to every node and made it go over its replicas.

`BenchmarkProductionCounts` (`ff826f8`) gives each of three nodes those counts with 620 MB of rows, under 2,000 reads and 2,000 writes a second.
The folders were in memory, so no figure includes a disk. Other jobs shared the machine, with a load average from 20 to 145 on 32 cores, so compare each
latency with the calm windows of its own run. Latencies are the median of five windows of 5 s.

## Results

| Run | Write p99, ms: calm | with a pin | with its release | Read p99: calm | pin | release | Pin, s | State saved, MB/s a node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before (`ff826f8`) | 7.7 | 57.8 | 28.1 | 2.1 | 2.6 | 2.4 | 0.31 | 5.8 |
| Before, again | 12.1 | 177.1 | 84.2 | 4.7 | 12.7 | 9.9 | 0.42 | 5.8 |
| Waves and cheaper pins, with releases all at once | 21.9 | 21.3 | 87.8 | 8.5 | 7.9 | 13.0 | 2.55 | 0.75 |
| All changes (`e2e62e9`), load average over 100 | 15.2 | 19.9 | 34.1 | 6.5 | 7.3 | 10.5 | 2.55 | 0.75 |
| The same, later, load average up to 145 | 22.2 | 24.7 | 30.5 | 8.8 | 9.5 | 10.0 | 2.55 | 0.75 |
| The same (`848937b`), beside "before, again" | 10.5 | 9.1 | 12.0 | 4.4 | 2.8 | 4.4 | 2.53 | 0.75 |

With no instants a node saves 0.7 MB/s of state, which is the segments' totals. Production's live writes are 11.7 MB/s on a node, so 0.75 is 6% of them.

| Progress of 40 exports at the six-hour partner's speed, % of a core | Whole catalog | Only the progress (`ac33b0b`) |
|---|---|---|
| Each confirms once a second | 8.5, 9.2 | 8.2, 9.1, 4.3, 5.7 |
| Each confirms every 15 s (`023d359`) | 0.86 | 0.58, 0.77 |

These three nodes take all of the calls and are all in the meta group. In production 59 of 64 storage nodes do neither, and were not measured.

## Decisions

**Pins go out in waves** (`98f101e`), about four commands for each node every 20 ms, and in at most 60 waves. They are open loop, because waiting for each
wave would multiply a slow disk's latency by 60, against a limit of 8 s. The price is a pin of 2.5 s in place of 0.4, and more CPU on an idle cluster
(1.7 to 2.0 s on a node, against 1.2 to 1.4), probably because less is batched and ranges stay awake for longer.

**A pin writes one record of pieces, and does not save** (`e2e62e9`). A replica saves itself only if it is scanned before its next ordinary save. A split divides
the record. An old record is a run of one piece, so nothing is migrated. These two changes were not measured apart from the waves.

**Releases are paced** (`a202cef`), at 250 a second on a node. That alone took the release's write p99 from 4.0 times the calm one to between 1.1 and 2.2.
Leaving the deletions in the write buffers would be smoother still, but would spread them over 5 s, and the store joins only those that come within 2 s.

**State is saved in two layers** (`e2e62e9`). A write is later than every ready pin, so only the 40 buckets that end at the last pin can grow. The rest, and the ready
pins, are rewritten only when the pins change. Two other ways were rejected by arithmetic. A tighter encoding would still have been about 11 KB, or 18% of the
live writes. Saving less often would have needed about 280 MB of buffers, and most of the time that the log lasts.

**Nodes are sent only the progress** (`ac33b0b`). A confirmation still raises the catalog's version. If it did not, two replicas that replayed different parts of
an old log would count differently, and a node could take a stale catalog for the latest. The machine only remembers, in memory, since which version nothing else has changed.

**`pull` confirms each 200th of the file** (`023d359`), between once a second and every 15 s. That holds at most 0.5% more of the table.

## Wrong guesses

- **That the catalog was what progress cost.** Sending only the progress gained no more than the noise. In a profile taken afterwards, the node's passes over its
  replicas were 4% of the samples, and over half were threads waking and going to sleep. Each confirmation is an HTTP call, a call to the meta leader, a Raft round and a heartbeat, so only
  having fewer of them helped. The smaller briefings stay, since the leader's work for whole catalogs grows with nodes times exports, but that gain has not been measured.
- **That only pinning was a burst.** A release did nearly as much harm, and had not been suspected.

## Left

A client that confirms once a second, as release 0.1's `pull` does, still costs the meta group's members 4 to 9% of a core for 40 exports.
The leader could gather confirmations into fewer rounds, but that would slow a client that waits for each.
The meta group's own cost for 20,000 sections a pin is not in this benchmark, which has 940.

## Release 0.2

Each of three nodes has 940 replicas of 80 pieces, and 40 instants with 820 buckets in every range, under 2,000 reads and 2,000 writes a second.
This is one run, on 8 CPUs of an AMD EPYC KVM guest that other jobs shared, with the folders in memory.

| | Target | Measured |
|---|--:|--:|
| Pin the table | 5 s | 2.5 s |
| Read and write p99 over 5 s: calm; with a pin; with a release | 1.5 and 2 times | 4.4 and 10.5 ms; 2.8 and 9.1; 4.4 and 12.0 |
| State that replicas save, against production's 11.7 MB/s of live writes | 10% | 0.75 MB/s, or 6% |
| Progress of 40 six-hour pulls, on nodes that are all in the meta group | 1% of a core | 0.8% |
| The same, if each confirms once a second | 1% of a core | **5.7%** |
