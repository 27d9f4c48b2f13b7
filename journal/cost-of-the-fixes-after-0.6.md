# What the fixes since release 0.6 cost

**The problem.** The fixes changed when the store compacts, how URLs are checked and how instants are dated. Each bug's entry has its own cost. This asks whether the main job has slowed.

The builds took turns on a fresh guest of 32 cores, each under its own bench. Every copy was right, and no write was lost.

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 5s --baseline 25s --after 10s \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

| | Release 0.6 | `31c623ef` |
|---|---|---|
| Longest wait, s | 10.7, 9.7, 9.1 | 9.9, 11.0, 9.8 |
| Read p99 without exports, ms | 2.69, 2.10, 2.08 | 2.11, 2.06, 2.13 |
| With them | 3.58, 3.15, 2.53 | 3.94, 2.83, 2.70 |
| Storage nodes' cores without exports | 10.6, 10.3, 10.3 | 10.5, 10.2, 10.2 |
| Verdicts | Passed, **failed**, passed | **Failed**, passed, passed |

No difference is outside the old build's range. Both failures were of read p99, at 1.50 and 1.86 times the baseline. The host took 4% of the CPU in the second of those nights, and under 1% in all others.
A table that is larger than memory was not measured, and nor were the further copies that `follow` now makes.
