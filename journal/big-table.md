# A night with a table of 100 GB

## The problem

Every earlier night had a table of 15 GB at most, which is 300 times smaller than production's. We ran the largest that our machines' disks hold: 60 million rows of 1,667 bytes,
on 16 storage nodes with 5 GB of memory and 18 GB of files each. It took six export nodes, because four had too little disk for a copy of the table and its cache.
[The scale page](scale.md#what-earlier-releases-did) has the command and the figures.

## The first attempt failed before any export

At `56fc634` we found two faults that no smaller table had shown. Neither lost data, but together they stopped the cluster.

| Fault | Why only a large table showed it | Mended in |
|---|---|---|
| [One compaction rewrote most of a store](freeing-files.md#a-compaction-that-filled-a-disk), and filled a disk. | On a small table the same needless rewrite takes seconds, and has room. | `8bf46f0` |
| [The leaders flooded the full node with probes](probes.md), and lost their quorums. | It needs many ranges, each with a megabyte of entries waiting. | `b18d3c1` |

Our first guess was that the memory limit had starved the page cache. The disks were under 20% busy, which ruled that out.

## The second attempt

At `fc0f1a2`, all 41 copies equalled the replay, every transaction committed, and the files were back 3.3 s after the last export. After the load, the fullest storage node had 5.7 GB free.

The night was void for latency. The first baseline began while a node was still compacting after the load, and its read p99 was 12.0 ms against 8.3 in the second.
So the ratio of 1.03 over the night flatters it. Against the second baseline it is 1.50.

**A returning node hurt more than a dying one.** A storage node was killed 799 s into the run, and started again 20 s later. Write p99 was 1.4 and 0.8 s in the two windows after the kill,
and 4.8, 5.0 and 1.1 s in the three after the restart. Read p99 reached 41 ms. [The causes were found later](returning-node.md).

## A smaller table with production's churn

To give the slow partner its 1.08 writes a row, we ran the whole night at `c09affb` on one 32-core guest, with 6 million wide rows, which are 10 GB. Five storage and two export nodes each had three cores,
`--memory-limit 1GiB`, and 2 GiB in all with the page cache, for about 6.5 GB of files. **They all shared one disk.** A storage node was killed 10 minutes into the night, and started 20 s later.

    tidemark bench --rows 6000000 --width 1667 --writes 4500 --reads 10000 --start staggered --spread 19m --slow 24m \
        --warmup 90s --baseline 5m --expect-losses 1 --load-cpus 21-24 --partner-cpus 25-30

All 41 copies equalled the replay, all 1.8 million transactions committed, and cleanup took 3.3 s. The longest wait was 115 s. History peaked at 3.3 GB in all nodes, no export ended early, and no node held over 913 MiB.
The node's return did not show in the latency.

The night was void again. Its first baseline swung between 1.3 and 25 ms, while the host took 5% of the CPU and other light jobs ran on the guest. That makes the ratio of 0.89 over the night meaningless, so these are the medians of the windows of 5 s.

| First baseline | While the 40 partners came | With only the slow partner | Second baseline |
|--:|--:|--:|--:|
| 2.6 ms | **5.8 ms** | 2.3 ms | 2.6 ms |

So with a calm baseline, the night would probably have failed. Holding an instant under that churn cost reads nothing, and the quick partners did the harm.
We suspect that the export nodes' scans queued ahead of the storage nodes' reads at the shared disk, but did not measure that. An export node has no pace, so it needs a disk of its own.

## What it does not show

- On the table of 100 GB, the writes were Zipf 0.99, at 6,750 rows a second, so the slowest partner saw 0.19 writes a row. Production's 1.08 would have needed 39,000 wide rows a second.
  History at that churn is measured only on smaller tables.
- The machines' disks are virtual, and the host may have cached what the nodes could not.

## The night in brief

The table had 60 million rows of 1,667 bytes, and took 6,750 row writes and 32,000 reads a second, Zipf 0.99. It ran on 16 storage and 6 export nodes, on [the usual machines](../docs/performance.md#the-nightly-pull-on-16-machines).
Each storage node had 5 GB of memory, page cache included, for 18 GB of files. Forty partners each took their own instant, spread over 19 minutes, and one more took 27 minutes over its copy.
A storage node was killed in the middle, and started again 20 s later. This is one run.

    tidemark bench --rows 60000000 --width 1667 --writes 6750 --reads 32000 --start staggered --spread 19m --slow 24m \
        --warmup 60s --baseline 3m --expect-losses 1 --worker I/8 --load-workers 4 --coordinator HOST:7300

| | Measured |
|---|---|
| Copies, reads and writes | All 41 copies equalled the replay, all 56 million reads were right, and all 2.5 million transactions committed. |
| Wait for a copy | 309 s at most, and 146 s at the median |
| Slowest `POST /v1/exports` | 0.8 s |
| A copy | 22 GB on the wire, and 238 s of server CPU |
| Files before the night | 392 GB, which is 0.98 of the text for each of four replicas |
| Held at the peak, in all nodes | 6.6 GB of history, and 26 GB of cache |
| Cleanup, by file sizes | 3.3 s |
| Read p99 | 12.4 ms, against 12.0 before the night and 8.3 after it. Its worst 30 s were **1.64** times the first baseline. |
| Write p99 | 94 ms, against 102 before and 49 after. It reached **5 s** while the killed node caught up. [The remedy](returning-node.md) has not been measured at this size. |
| Verdict | **Void** for latency, because the baselines differ. Every other gate passed. |

That night's slow partner saw 0.19 writes a row. [A night with production's 1.08](#a-smaller-table-with-productions-churn) ran on a table of 10 GB, with all nodes on one machine and one disk.
It too passed every other gate and was void for latency. Its usual read p99 was **2.2** times the baseline's while quick partners were downloading. No single run on a large table has yet shown every promise kept.

## Memory, time and cleanup at three billion rows

This is arithmetic from that night's sizes and costs, under [the manual's assumptions](../docs/scale.md#three-billion-rows-an-extrapolation).

| Memory | Reckoning | Each node |
|---|---|--:|
| Bloom filters, within the block cache | 141 million rows × 10 bits | 176 MB |
| Write buffers | 11.7 MB/s, kept for 5 s | 60 MB |
| Segments' totals, and the range map | 110,000 and 37,000 entries of about 150 bytes | 22 MB |
| Lists of pieces, and the cache's index | Measured at these counts | 467 MB |
| Rows | A node of 32 GB caches about a tenth. The disk must serve up to 9,000 random reads a second: 7,000 for replaced versions, 2,000 for reads. | |

| Time | Reckoning | Result |
|---|---|--:|
| One copy, on a link that keeps up | The median partner took 0.69 GB of text a second. | 2 hours |
| Forty copies in 6 hours | 44 TB on the wire | 127 MB/s from each export node |
| Forty copies of one scheduled instant, as fast as possible | An export node of 4 cores sent 370 MB/s in the rush with wide rows. | 2.1 hours |
| Export nodes' CPU for one scheduled instant | 0.8 s for each GB delivered, as in that rush | 46 core-hours |
| The same for 40 instants that are minutes apart | 2.4 s for each GB. Instants that are hours apart cost more, because patches stop paying. | 132 core-hours |
| Keeping an export node's rows current | Six used 1.7 to 2.4 cores together for 6,750 rows a second, and each of these gets 9,400. Plan for 8 cores. | Up to 3.3 cores |

| Cleanup | Reckoning | Time |
|---|---|--:|
| Releasing an instant | One log entry in each range, where a pin has two | Seconds |
| Files, after the last instant, or while up to seven others remain | Unlinked whole, at the [measured](../docs/storage.md#figures) 0.1 to 0.3 s for each GB of 182 | 18 to 55 s |
| Files, when any ten of 40 instants that are hours apart end together | Nearly all are [unlinked whole](../docs/storage.md#figures), at the same rate. | Under a minute |
| Rebuilding a dead node | 230 GB from eight peers, at 50 MB/s each | 10 min |

The log holds 45 to 90 s of a node's writes at this rate. For a node that is away, its peers [keep more](../docs/failures.md#reboots-and-dead-nodes): up to 7 GB each for ten minutes.
Uniform writes also keep every range awake. With 940 replicas and [the benchmark's load](../docs/scale.md#a-node-with-productions-counts), a node used about one core in all.

## The extrapolation again

This redoes the times above from [the wide night of `15483355`](where-the-time-goes.md#the-wide-night), and adds the second night. It is arithmetic. The table is sixty times that night's, so a copy is 5 TB of text and 1 TB on the wire.
Memory, cleanup and rebuilding were not measured again. The files took 327 GB for four copies of 83 GB, which is the same 0.98 as before.

| | Measured | At three billion rows |
|---|---|--:|
| Forty copies, as fast as possible | Each of six export nodes sent 387 MB/s over the longest wait. | 40 TB from 16 in 1.8 hours |
| The export nodes' CPU | 10.7 cores for 288 s, or 0.93 s for each GB delivered | 52 core-hours |
| A partner's CPU | 1.41 s a GB | 2 core-hours |
| Keeping an export node's rows current | 0.19 cores for 6,250 rows a second | 0.3 cores, where it was 3.3 |
| A storage node | 80% of four cores, a quarter of the machine being the tunnel and the kernel, and 1,200 disk reads a second | The same rates, with fifteen times the rows |
| The second night's bytes | [17% of a whole copy](changed-cells.md#time). A day has 4.3 writes a row, which touch 99% of them. | 6.8 TB |
| A partner's CPU in it | 2 µs for a row of 600 bytes | 4.6 core-hours, and reading its 5 TB |
| The export nodes', if all share a base | Rendering is about 16 core-hours of the 52. Comparing takes 5 to 8 s a GB once, and 0.4 s for each further partner. | 45 to 49 core-hours |
| If each has another base, or the replies have left the cache | 40 times 5 to 8 s a GB, and the rendering | 294 to 460 core-hours |

The program had 1.8 cores of each export node's four, or 29 of sixteen nodes'. So the second night takes them 1.7 hours at best and 16 at worst, and **it saves the links and not the nodes.**
Its costs are from one machine, with narrower rows, and from before comparing became about twice as cheap. Sending fewer bytes would also leave the program more of the machine. The second night has never run on separate machines.
