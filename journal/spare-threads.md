# Spare threads for a node that waits for its disk

## The problem

In [the wide night on machines](where-the-time-goes.md#where-a-delayed-request-waits), storage nodes fell seconds behind with their programs at 2.0 of 4 cores, and **0.7 of a core idle.**
In 5 of 15 dumps, 48 to 154 goroutines waited for the locks of Pebble's block cache. Each node's disk served about 2,000 reads a second.

## A model of one store

A throwaway test looked up cold rows at a fixed rate on four cores. Each read of a file slept for 0.2 ms in a system call, and each lookup came with 0.8 ms of other work. Four other processes took a third of each core, in bursts.

**Our first guess, the cache's locks, was wrong there.** Below the store's capacity nobody waited for them. Beyond it everybody did, and 64 shards in place of 16 gave no more capacity: 8.6, 8.5 and 8.6 s for the same work, against 8.8, 8.4 and 8.7.

What limited it was Go's four *processors*. A thread that waits for the disk keeps its own until Go's monitor takes it away, and that is often too late. These are lookups a second at saturation, in two runs each.

| | 4 processors | 4, given up before each read | 6 | 8 |
|---|---|---|---|---|
| Free cores | 3,143, 3,412 | 3,544, 3,745 | 3,811, 4,038 | **4,048, 4,330** |
| With the other processes | 2,536, 2,577 | 2,723, 2,683 | 2,874, 2,802 | **3,014, 3,000** |
| The same, and reads that do not wait | 3,056, 2,978 | | 3,014, 3,023 | 2,965, 3,117 |

The last line is why [an earlier trial](live-path.md) of 8 processors found nothing.

## The design

A node adds up the time of its store's reads that take over 50 µs. Once they have held a fortieth of its cores' time for 3 s, it doubles `GOMAXPROCS`, by at most 8. It goes back after a minute without.
Whatever is sized by the cores, such as the governor, the budget of packets and compactions, still goes by the cores.

| Case | Why it gets none |
|---|---|
| A table in memory | It gains nothing. The collector would take every processor, and requests would queue behind it in the kernel. |
| `GOMAXPROCS` is set | That is the operator's choice. |
| A CPU quota below the number of cores | More threads could use it up early in a period, and then all would stop. |

**Replicas also read no rows ahead while the node's [pace](one-beat.md) is 1 ms or more.** On the machines every lookup passed [the 150 µs that set the readers off](reading-ahead.md). They took 3 to 8% of the CPU of three nodes that were behind, and were up to a quarter of the line at the cache.

## One real node

It had four cores, a virtual disk that others shared, and 1.5 million rows of 1,667 bytes, which a loop dropped from the kernel's cache each second. The load was 9,000 row writes and 8,000 reads a second, Zipf 0.5.
One build, with only the spare threads, took turns with itself under `GOMAXPROCS=4`. Every answered read was right, and no write was lost.

| | Four threads | With spare ones |
|---|---|---|
| Transactions committed | 93%, 75%, 54% | **All, all, all** |
| Cores used | 2.9, 2.7, 2.3 | 3.4, 3.6, 3.6 |
| Median read, ms | 27, 91, 840 | 3.7, 17, 3.6 |
| Read p99 | 126, 259, 5,243 | 95, 160, 86 |
| CPU that the host took | 0.7%, 3.3%, 5.3% | 2.0%, 0.6%, 0.2% |

The load is at the node's limit, where a small gain in capacity makes a large one in latency. The two worst runs also had the most theft.

`05bb1002` and `35d8b758`, which also has [the row cache's second chance](second-chance.md), then took turns on an AMD EPYC guest that ran nothing else. The node was as above, with a million rows and Zipf 0.8, under a load that neither could carry: 18,000 row writes and 15,000 reads a second.

| | `05bb1002` | `35d8b758` |
|---|---|---|
| Transactions committed | 52%, 60%, 67% | **80%, 93%, 76%** |
| Cores used | 2.95, 2.88, 2.81 | 3.79, 3.79, 3.74 |
| Median read, ms | 100, 29, 24 | 7.0, 3.1, 9.3 |
| Read p99 | 1,540, 206, 164 | 116, 97, 113 |

So the gain is from using the idle core. A transaction costs no less.

## Five settings on machines

Which of these matter where packets are dear and hosts steal? A throwaway build of `05bb1002` ran the wide night's live load alone, on its 16 + 6 machines, and changed its settings every 10 s, in a shuffled order. Each had about six turns.

**A trace bore the model out.** On two nodes, 3.5 and 3.8 of the four processors were taken, and 30 and 48 goroutines were ready to run in the mean, while the programs got 1.9 cores. Reads of the disk took 0.4 of a thread.
We had missed the larger part: a thread also keeps its processor while the kernel or the host keeps it off its core. Runs of over 1 ms came to 1.2 and 1.6 processors. The tunnels took 1.2 cores on the node that we sampled.

The figures are factors, fitted over all nodes' seconds with a term for each node and each minute. Twice the threads was tried both alone and with the acknowledgements.

| | Unchanged | Twice the threads | No reading ahead | Fewer bare acknowledgements | The processor is given up before a read that must wait | Standard error |
|---|--:|--:|--:|--:|--:|--:|
| The program's cores | 1.84 | 1.09 | 1.01 | 1.03 | 0.98 | 0.01 |
| The machine's busy cores | 2.84 | 1.08 | 1.01 | 1.02 | 1.01 | 0.01 |
| Packets a second | 15,900 | 1.09 | 0.99 | 0.93 | 1.07 | 0.01 |
| Thread switches a second | 14,100 | 1.24 | 1.07 | 1.07 | 0.88 | 0.02 |
| The pace | 4.0 ms | **0.66** | 0.96 | 0.91 | 0.90 | 0.03 |
| Time spent waiting for mutexes | | **1.92** | 0.66 | 0.92 | 0.66 | 0.09 |
| Median read, at the node | 14 ms | 0.92 | 0.91 | 0.89 | 0.91 | 0.08 |
| Read p99 of a second | 57 ms | 0.73 | 0.66 | 0.78 | 0.75 | 0.16 |
| Median write | 129 ms | 0.99 | 0.93 | 0.89 | 0.86 | 0.08 |
| Write p99 of a second | 675 ms | 0.71 | 0.57 | 0.70 | 0.63 | 0.34 |

**The latencies prove nothing.** Every setting beat the unchanged build by about as much, so its turns may just have been unlucky.
The threads surely let a node use more of its machine, and shortened its wait for a core. It spent that on smaller batches, and waited more for mutexes, probably because the kernel now stops more of their holders.

## Not kept

The trials and models are in the commit "Keep the trials of threads, shards and acknowledgements".

| Design | Result | Why not |
|---|---|---|
| 64 shards for the block cache | Half of the machines had them throughout. Seconds in which goroutines waited over 5 s in all for mutexes: 0, 1, 1, 3, 10, 14, 15 and 16 for each node, against 3, 4, 11, 13, 42, 61 and 92, leaving out a node that led next to nothing. The model gained no capacity. | It may help the tail. But Pebble does not export the choice, and a shard of 0.6 to 1.6 MB may not hold the filter of a large file of narrow rows. [That costs far more.](bugs/views-empty-the-block-cache.md) |
| Giving up the processor: a read with `RWF_NOWAIT`, and then one that tells the scheduler that it will block | The cheapest in the table above, and 4 to 13% more capacity in the model, where spare threads gave 16 to 29% | It needs a private function of Go's runtime, and does nothing for threads that are off their cores. |
| Fewer bare acknowledgements. Linux sends none from a read that leaves data in the socket, so the reader peeks, and discards later. | On loopback they fell from 8,400 a second to 1,300. On the machines packets fell by 7%, and the machine was no less busy. | We had reckoned them at two fifths of the packets, from counts that were not of the same seconds. |
| A bound on the workers that are not waiting for the disk | Not built | Go's processors are such a bound already, and it was too tight. |

We also left these alone, by their shares of the program on the machines: marking garbage, 1.6%; reading the boot clock, 1.1%; finding a key's range, 1.6%; growing stacks, 1.0%.
Allocation is 8%, and its largest site, Pebble's blocks, 0.6%. A leader reads a row once for a write, since the lock keeps it. Followers' lookups are 2.3%.

## The next wide night

`15483355` had all three changes. It committed 99.9% of its transactions, and **was still void:** its baseline's read p99 was 75 ms, where the gates need 50. Its hosts took 4 to 12% of the storage nodes, which is less than in the failed nights, so it does not show what the changes gain.

Every storage node had its spare threads from the load on. None of 192 dumps had over 25 goroutines at the block cache's locks. Lookups were 14.5% of the program, against 17.3%, and Go's scheduler 4.4%, against 2.3%.
A disk served about 1,200 reads a second, against 1,650 in the trial above.

Writes were refused from 205 to 215 s into the night. Hosts had taken 30 to 44% of three nodes, which then led nothing. The delays that we looked at were at one node that led 52 to 56 ranges in place of 41, and had a third of a core idle.

## What is left

**Nothing here cuts the work by more than a few percent.** The program needs about 1.8 cores for this load and the tunnels 1.2, so a host that takes a core leaves no slack.
In the trial of five settings, nodes were found slow ten times in seven minutes, and 12 to 31 replicas were copied each minute. On one node two bulk streams, which we take for such copies, were three fifths of the bytes that it received in 15 s. We have not measured what leaving them in place would gain.
