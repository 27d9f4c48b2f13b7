# Point reads slowed by more than half during exports
Where partners run on the nodes' cores, this is [fixed on a quiet host](#a-pace-for-partners-on-the-same-cores), and open on one that takes CPU time away. With cores of their own, [three nights of three passed](../export-tier.md#the-night-on-one-machine) on a quiet machine.
[A table larger than memory](larger-than-memory.md) has causes of its own, some still open, and a marked test that always runs.

**Found by** the project's own nights, and a model-run test of a night.

**How it showed.** With 5 storage and 2 export nodes on their own cores, one night of three had read p99 at 1.62 times its baseline over its worst 30 s. When the export nodes shared the storage nodes' cores
and took a share of the reads, the worst 15 s reached 8.9 times.

**Causes.** Three were known. [One scan had no pace](appended-rows-block-last-piece.md), and [ending instants after splits stalled reads](splits-copy-every-bucket.md). This file is about the third:
an export node had no pace at all, on the assumption that its machine was its own. Under the README's `dev` command it shares both cores and a disk with three storage nodes.

**Fix.** A heartbeat says what the node uses of its machine: the kernel's boot id, the device of its folder, and the cores that it may run on. A storage node says so only while it has live traffic.
The meta leader tells each export node what it has in common with those.

| It shares | Its pace |
|---|---|
| Nothing, or there is no live traffic | None |
| Cores | That of a storage node |
| Only a file system | The I/O limit alone, steered by syncs |

An export node hardly writes to its log, so while it shares a disk it times a sync of one byte every 50 ms. No constant of the governor, and no gate, was changed.

**What was weighed.** A flag that `dev` passes would have missed every shared machine that is set up by hand. Giving the export node cores of its own in `dev` needs `taskset`, and leaves the disk.
The CPU limit on a node with its own cores would have left most of them idle for nobody's good.

**Test.** `TestAnExportNodeBesideLiveTrafficHasAPace`, `governor.TestADedicatedNodeMakesWayOnlyForWhatItShares` and `governor.TestWhatFootprintsShare`. They show that there is a pace, and say nothing of latency.

**What was measured.** Four small nights, one run each: one node of each role, 200,000 rows, 8 partners, 500 reads and 300 writes a second, and a baseline of 10 s. The machine had a load average of about 200 on 32 cores.

| The nodes share | Pace | Longest wait | Read p99 over the night, against its baseline |
|---|---|--:|--:|
| Cores and a disk | No | 2.6 s | 1.69 |
| Cores and a disk | Yes | 9.4 s | 2.04, void |
| A disk | No | 2.6 s | 1.79 |
| A disk | Yes | 3.7 s | 1.40 |

Other work set those ratios as much as the exports did, so they show no gain. The waits show roughly what the pace costs.

**A later search for a cause.** Three storage nodes, one export node and the load shared four cores, with 300,000 rows, 1,000 reads a second and 40 partners. The machine had other work, and baselines were 1.9 to 3.7 ms.

| The partners' cores | Build | Nights | Read p99 over the night, ms | Against its baseline |
|---|---|--:|--:|--:|
| The nodes' | Yielding after every turn | 4 | 6.3 to 7.8 | 1.9 to 2.5 |
| The nodes' | [Bounded yields](starved-suite.md), as now | 5 | 5.7 to 6.8 | 1.8 to 2.9 |
| The nodes' | The same, and a yield hands back Go's processor | 3 | 5.9 to 6.4 | 1.8 to 2.2 |
| One of their own | As now | 2 | 2.7 and 3.9 | 1.44 and 1.55 |

We had guessed that a thread which yields holds up the collector's pauses, since it keeps its processor. But a node collected only once or twice in a night, and handing the processor back changed nothing.
Most of the miss on shared cores goes when the partners decode elsewhere, and no node can pace that work directly.

**Time slices.** The same cluster and 40 partners shared eight cores, with baselines of 0.5 to 0.9 ms. The median read did not change in a night, but the slowest waited about one time slice of the kernel, 2.8 ms,
behind a partner or the export node. Since Linux 6.12 a thread may choose its slice, and one that wakes with a shorter slice takes the core at once. The guest had other work.

| Slices | Read p99 over each night, ms |
|---|---|
| The usual | 3.1, 3.7, 4.5, 4.7 |
| The partners at idle priority | 3.0 |
| 0.3 ms for storage nodes | 3.0 |
| 0.1 or 0.3 ms for those and the load | 1.4, 1.5, 1.5 |
| 5 ms for the export node and the partners | 2.0 |
| **10 ms for those** (`ce058e7`) | 2.5, 3.3 |
| 50 ms for those | 1.3, 1.5 |
| That, and 0.1 ms for the others | 1.5 |

Two more nights with long slices are left out, since other work had spoilt their baselines, and their copies did not finish in the 20 s allowed. None of the others is within the gate.
Short slices work only if the application asks for them too. So an export node that shares cores, and `pull` on loopback, ask for long ones. We kept 10 ms, because at 50 a node on full cores
might answer its peers too late, which we did not test. **Not tried:** yielding inside the partner's decoder.

**What was not.** The miss with separate cores has no known cause, and neither have the misses with slow links or a killed export node.
The fix cannot see two file systems on one disk, or two virtual machines on one host. Applying entries to observers has no pace.

**Cost.** Beside live traffic on shared cores, an export node is about as slow as a storage node. Containers that may run on all of a machine's cores count as sharing them, whatever their quotas.
Heartbeats have about 70 bytes more.

## A pace for partners on the same cores

    tidemark bench --dev 3 --export-nodes 1 --rows 1000000 --reads 1000 --writes 200 --warmup 3s --baseline 10s --after 3s

**Cause.** We held the export node at four fixed paces in turn, on eight cores. Work that it counted as 0.27 cores took 2 from the machine, mostly, we think, for the partners' decoding.
The CPU limit begins at half of its allowance, which beside light traffic is three quarters of the idle cores. So a rush of 40 partners was nearly over before the limit had corrected itself.

**Fix.** A node on loopback that shares cores with live traffic has a further limit on sending to partners. It counts each byte at ten times the cost of sending it, and allows a fifth of the usually idle cores.
It is never below the CPU limit's floor, so a machine without idle time is no slower than it was.

The guests had 32 AMD EPYC cores. The first two lines took turns on one of them, and the third had 5 s of warm-up and of second baseline. No gate was changed.

| Build | CPU that the host took in the night, % | Read p99 against its baseline | Longest wait, s | Passed |
|---|---|---|---|--:|
| `544160f6` | 0.2, 0, 0 | **3.71**, 2.34, 1.54 | 3.0, 2.4, 2.5 | 0 |
| With the fix | 0, 0, 0 | **1.24**, 1.05, 1.14 | 7.1, 7.0, 7.1 | 3 |
| With the fix, on a crowded host | 2.5, 7.9, 3.5 | 4.17 (void), 3.73, **6.58** | 7.5, 7.5, 7.4 | 0 |

**Cost.** That rush takes nearly three times as long.

**Test.** `governor.TestPartnersOnTheLiveCoresAreSentOnlyWhatAFifthOfThoseCanDecode` always runs. The marked night on real nodes still needs `TIDEMARK_LATENCY_TEST=1`, since CI's machine is too busy to judge it.

**What is left.** The governor does not see stolen time. The limit does not cover a local partner of a node that listens on another address, and each node takes its own fifth. We did not time the fix on fewer cores.
