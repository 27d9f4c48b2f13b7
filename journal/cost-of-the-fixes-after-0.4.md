# What the fixes after release 0.4 cost

Four of them touch a hot path. A node decodes each block of columns once after packing it. Each plain request and answer names its cluster. A transaction's puts are counted as they are stored. And each call asks whether its key may have expired.

We timed release 0.4 (`cc3de3c1`) and `6c600dda` in turn, on a guest with 32 AMD EPYC cores that ran nothing else. Each night has 40 copies of 770 MB. The baselines are shorter than [the method](../docs/benchmark.md) asks.

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 3s --baseline 10s --after 5s \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

| | Release 0.4 | With the fixes |
|---|---|---|
| Longest wait, s | 11.6, 9.3, 8.4 | 9.7, 9.5, 9.3 |
| Storage nodes' cores before the night | 10.6, 10.1, 9.1 | 9.8, 10.0, 9.5 |
| Export nodes' cores in the night | 2.3, 1.8, 1.6 | 1.9, 1.9, 1.8 |
| Read p99 before the night, ms | 3.5, 1.8, 1.8 | 1.8, 1.9, 1.7 |
| Read p99 in the night, against that | 1.47, 1.11, 1.08 | 1.15, 1.06, 1.17 |
| Write p99 before the night, ms | 15.9, 11.1, 9.7 | 10.4, 10.6, 9.6 |

Every copy was right. The host took up to 4.5% of the CPU in the first night of release 0.4, which was void, and the other five passed.
The median wait is 2% longer, which is well within the spread of the old build. Without the void night it is 7% longer, so a cost of a few percent is possible. We did not time the fixes one by one.

Costs in availability are in the entries of their bugs, above all [meta-three-in-two-zones](bugs/meta-three-in-two-zones.md) and [retry-across-replace](bugs/retry-across-replace.md).

## The fixes to reads, recovery and mending

More hot paths changed later. A point read also asks a majority of the meta group's voters. The meta group keeps a trail of commits, each saved state is written twice, the store counts its calls to the disk, and compactions wait longer under a pin.
We ran the same night with release 0.4 and `9f58826f` in turn. The longest waits were not kept.

| | Release 0.4 | With the fixes |
|---|---|---|
| Read p50 before the night, ms | 0.70, 0.65, 0.61 | 0.77, 0.74, 0.72 |
| Read p99 before the night, ms | 2.19, 1.76, 1.61 | 2.00, 1.90, 1.83 |
| Read p99 in the night, against that | 1.62, 1.04, 1.06 | 1.21, 1.05, 1.13 |
| Write p99 before the night, ms | 12.0, 10.0, 9.5 | 10.1, 9.5, 9.5 |
| CPU time of the whole run, s | 637, 563, 547 | 621, 587, 573 |

Every copy was right. The first night of each build failed a gate on read p99 in its worst 5 s (1.64 and 1.61 times), and the other four passed.
A median read takes about 0.1 ms longer, or 14%. That is probably the price of [frozen-after-give-up](bugs/frozen-after-give-up.md), which we did not time alone. Writes show no cost.

## The fixes to links, slices and erasure

We ran the same night with release 0.4 and `a4c5dd4c` in turn. The bench does not print its slowest single request, so the table has the worst 5 s instead.

| | Release 0.4 | With the fixes |
|---|---|---|
| Longest wait for a copy, s | 11.3, 9.1, 9.3 | 9.4, 9.4, 10.2 |
| Read p50 before the night, ms | 0.71, 0.66, 0.67 | 0.80, 0.81, 0.80 |
| Read p99 before the night, ms | 2.50, 1.74, 1.90 | 2.24, 2.27, 2.21 |
| Read p99 in the night, against that | 1.30, 1.15, 1.24 | 1.11, 1.02, 1.31 |
| Read p99 in the night's worst 5 s, ms | 5.3, 2.1, 2.6 | 2.7, 2.8, 3.1 |
| Write p50 before the night, ms | 6.6, 6.4, 6.7 | 6.6, 6.8, 6.5 |
| Write p99 before the night, ms | 12.2, 10.1, 10.4 | 11.5, 11.0, 10.8 |
| Write p99 in the night's worst 5 s, ms | 17.8, 11.5, 12.7 | 12.2, 12.0, 13.0 |
| Storage nodes' cores before the night | 10.1, 9.7, 9.9 | 10.9, 10.8, 10.6 |

Every copy was right. The first night of release 0.4 failed the gate on read p99 in its worst 5 s (1.90 times), and the other five passed.
In the medians, a read takes 0.13 ms longer, or 19%, and the storage nodes use 9% more CPU. Both are outside the old build's spread.
Read p99 is 18% higher, write p99 6% and the longest wait 1%, which are all within it. We did not find out which fixes take the CPU.

## All the fixes together

Since then each write also keeps a sum of its segment's versions, each flush syncs a small file of marks, and the governor's limit for a quick disk is gone. We ran the same night with release 0.4 and `3c1ea812` in turn, four times.

| | Release 0.4 | With the fixes |
|---|---|---|
| Longest wait for a copy, s | 10.6, 8.9, 7.6, 9.0 | 9.4, 9.7, 8.6, 9.1 |
| Read p50 before the night, ms | 0.68, 0.64, 0.63, 0.66 | 0.76, 0.73, 0.74, 0.76 |
| Read p99 before the night, ms | 2.27, 1.71, 1.79, 1.75 | 2.13, 1.92, 1.88, 2.02 |
| Read p99 in the night, against that | 1.50, 1.00, 0.96, 1.03 | 0.99, 1.04, 1.12, 1.00 |
| Write p50 before the night, ms | 6.5, 6.1, 6.2, 6.1 | 6.3, 6.4, 6.4, 6.6 |
| Write p99 before the night, ms | 11.9, 10.1, 10.1, 10.1 | 10.1, 9.8, 9.9, 10.2 |
| Storage nodes' cores before the night | 9.8, 9.3, 9.5, 9.2 | 10.4, 10.2, 10.1, 10.5 |

The first night of release 0.4 failed the gates on read p99, and the other seven passed.
In the medians, a read takes 0.10 ms longer, or 15%, and the storage nodes use 9% more CPU. Both are outside the old build's spread. Read p99 is 11% higher, and the longest wait 3%, which are within it.

Three earlier pairs, with `f37d4c94`, met a host that took CPU time away. Of release 0.4's nights, two were void and one failed. Of the others, one failed with a read p99 of 1.53 times its baseline, and two passed.
We did not measure what `load` pays for its extra passes over NDJSON with timestamps, or for the command that it sends each range as it finishes.
