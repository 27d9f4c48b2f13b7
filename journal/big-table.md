# A night with a table of 100 GB

## The problem

Every earlier night had a table of 15 GB at most, which is 300 times smaller than production's. We ran the largest that our machines' disks hold: 60 million rows of 1,667 bytes,
on 16 storage nodes with 5 GB of memory and 18 GB of files each. It took six export nodes, because four had too little disk for a copy of the table and its cache.
[The scale page](../docs/scale.md#a-table-of-100-gb) has the command and the figures.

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
and 4.8, 5.0 and 1.1 s in the three after the restart. Read p99 reached 41 ms. We have not traced this.

## What it does not show

- The writes were Zipf 0.99, at 6,750 rows a second, so the slowest partner saw 0.19 writes a row. Production's 1.08 would have needed 39,000 wide rows a second.
  [History at that churn](history-buckets.md) is measured only on small tables.
- The machines' disks are virtual, and the host may have cached what the nodes could not.
