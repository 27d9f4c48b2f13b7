# The baseline

Commit `38ff094` is the first whole Tidemark. It renders each piece once for each instant, and
bounds concurrent scans, but has no governor and shares nothing between instants. Later figures are measured against it.

## The rush

`tidemark bench --dev 5 --warmup 5s --baseline 15s`: five processes, 5 million rows of 256 bytes, 10,000 reads and
10,000 row writes a second, Zipf 0.99, 40 partners on one instant, ten drops each. Nodes, load and partners shared a
32-core AMD EPYC guest with nothing else in it.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Longest wait | 19.7 s | 17.1 s | 18.5 s |
| Read p99 without exports | 5.0 ms | 112 ms | 137 ms |
| Read p99 with exports | 61 ms | 81 ms | 90 ms |
| Worst window against the baseline | 20.8x | 1.6x | 1.35x |
| Server CPU for each copy | 0.6 s | 1.0 s | 1.5 s |
| Most bytes held by one export | 7.1 MB | 7.1 MB | 6.5 MB |
| Cleanup | 0.9 s | 1.0 s | 0.8 s |

Every copy equalled the replay. The guest's host was overloaded: its cores waited 260 to 430 s in runs of about 65 s.
That ruined the latency baselines of runs 2 and 3, so run 3's pass means nothing. Run 1 is the fair picture:
**the baseline does not keep the latency promise, and so has no number that counts.**

## Half on their own instants, with a node killed

The same table and load with `--start mixed --spread 40s --compare --kill-node 2`, once, on a busy machine, a few commits earlier (`e49d4d8`).
Twenty instants. All 40 copies equalled the replay and an unbroken download. The longest wait was 21.8 s, read p99 went
from 2.2 to 224 ms, an export held at most 35 MB, and cleanup took 1.0 s.

## Known faults of this commit

Do not run it for real. It can lose part of an acknowledged transaction when a coordinator is cut off at the wrong
moment, which the [simulation](simulation.md) found shortly afterwards.
