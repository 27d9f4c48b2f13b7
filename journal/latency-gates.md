# Telling harm from noise

## The problem

The first gate divided the p99 of the night's worst 5 s by the p99 of one short baseline. On the reference cluster at `1dd3f3f` it failed
a night with no exports (1.69, against a limit of 1.5). It passed a night with exports whose baseline happened to be disturbed (1.09).
The worst of many windows is above the whole even when nothing happens, and nothing checked the baseline itself.

## Options

| Gate | What is wrong with it alone |
|---|---|
| The worst window over the baseline | It fails on noise. It is kept as `peak`, and binds only if the baseline's own windows are flat. |
| The whole night over the baseline | A long night hides a bad half minute. |
| Every sliding 30 s over the baseline | It can miss 5 s in which 2% of the requests are slow. |
| The worst window over the baseline's worst | One bad window in the baseline excuses any night. So an unsteady baseline voids the night. |
| A baseline pooled from before and after | Harm that lingers would raise it, and flatter the night. Not built. The second baseline only detects drift. |

We use the first four together, from one package without I/O (`internal/tools/latency`) that the bench and `cmd/versus` share.
[The benchmark page](../docs/benchmark.md#latency-gates) has the rules. Wherever there was a choice, we took the one that cannot flatter:

- **Stretches of equal length.** A night that is shorter than the baseline is compared with the median stretch of its own length, so it gets no credit for the
  baseline's rarest window. A longer night has every stretch held to the baseline's worst. That is hard on a 24-minute night; the remedy is the 5-minute baseline.
- **The cleanup must not dilute.** A rush of 0.9 s in `cmd/versus` had a read ratio of 4.02 by itself, and 0.86 together with its cleanup. The whole-night gate takes the higher.
- **Lingering harm outranks void.** Harm that fades during the second baseline makes that baseline unsteady, and would otherwise void its own night.
- **Writes may be slower afterwards by their own limit,** 2 and not 1.3. Baselines on the reference cluster had write p99s from 123 to 158 ms with nothing wrong.
  At first that limit held both ways. A synthetic night at 3.7 times its usual write p99 then passed behind a first baseline at 1.9 times, so that direction has 1.3.
- **Stolen CPU shows drift** if it rises by 2 points on a machine that serves or sends live traffic. That figure is a guess, not a measurement. It can turn a failure into a void night, never into a pass.
- **Only announced faults are exempt.** If any loss of a node were, a node that exports had crashed would excuse them.
- **Plain HTTP reads are a stream of their own.** Their p99 was about 1.5 times the Go client's. In one histogram they would raise the baseline for both.

## What the gates said

These are all of the nights with full-length baselines, one run each. The first four ran at `f2b9821` on a 32-core AMD EPYC guest that ran nothing else,
with no stolen CPU and one disk for all nodes. They had **5 storage and 2 export nodes**:

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 15s --series \
        --storage-cpus 0-11 --export-cpus 12-15 --load-cpus 16-19 --partner-cpus 20-31

| Night (seed) | Baseline read p99, ms | Reads: night, 30 s, worst 5 s, peak | Writes, likewise | Verdict |
|---|--:|---|---|---|
| `--control 60s` (11) | 1.25 | 0.96, 1.01, 0.81, 1.28 | 1.04, 1.09, 1.13, 1.20 | Void: a baseline window was 1.66 times the median |
| `--control 60s` (13) | 1.05 | 1.02, 1.07, 0.97, 1.15 | 1.14, 1.70, **5.46**, **5.75** | Failed |
| `--control 60s --hog 24` (12) | 1.10 | **13.1**, **13.9**, **11.3**, 15.4 | **10.1**, **10.7**, **12.8**, **13.4** | Failed |
| A rush, 24.3 s (14) | 1.09 | 1.46, 1.39, 1.46, 2.18 | 1.40, 1.35, 1.53, 1.55 | Void: windows of 1.54 and 1.73 times the median |

Three more ran on a machine whose load average swung from 12 to 51, and all three were void, as they should be. One was the same control night, with baselines of 34.8 and 2.8 ms.
The first gate would have passed it at 0.43. Two were `cmd/versus` with 1 storage and 0 export nodes: a control night (3.9 and 0.8 ms), and one with a hog (reads at 3.2 times).

**The hog fails, but neither control night on the quiet machine passed.** We expected both to. Their read gates all held, and what stopped them was in the cluster or the machine, with no exports:

- Three of the four nights had one slow window of reads in the baseline (1.98, 1.51 and 1.62 ms, where medians were about 1.1 to 1.2), each 45 to 55 s after the load began.
- In the second control night, write p99 was 76 and 37 ms in two windows, where it is otherwise 13 ms. Reads did not move, which points at the disk's syncs.

We did not find either cause. Our first guess was garbage collection, but the load generator collects every 3 to 7 s and a node every 8 s, far too often to mark one window in twelve.
The shared timing suggests that the five nodes, loaded together, flush or compact together; that is untested. We left the limits as they were:
moving them to suit four nights would fit the gates to this machine's noise.

## Disk by file sizes

The cluster's own figures count live records, so they cannot see files that were never deleted. Each node now adds up its folder at each scrape, counting a hard link once.
The table's own churn is large: the control nights peaked 1.3 to 1.4 GB above 3.1 GB, of which 0.4 GB was in the stores and the rest in the Raft logs. The rush peaked at 0.9 GB, of which 0.5 GB was cache.
So cleanup is exact only for files outside the stores and logs. For the stores it uses an upper bound, which was 2.3 GB in a night that left 0.3 GB. That catches only a gross leak.

## The partners' own cost

Partners used 3.0 s of CPU for each GB of text in the rush above, and 31% of their 12 cores, so they were not its bottleneck. The same 31 GB in 12 s would take 8 cores.
In a profile, zstd and its checksums took about a third, and the bench's own splitting and hashing of lines at most 11%. Making the bench's check cheaper would gain little, so the report only states the cost.

## The histogram

HdrHistogram replaced our own, which had buckets of the same width. A failure is recorded as a latency above any real one. Each second of each stream takes about 25 KB,
so a 30-minute night adds 90 MB to a load worker.

## Evidence of drift

- The second baseline is slower by more than the `lingering` limit, and there is evidence that the machines drifted. Without such evidence the exports are blamed, and the night fails even if it is void for another reason.
  The evidence may be that the night had no exports, that `--control-drift` gives a control night's `read p99, lingering` ratio of over 1.3,
  or that a storage node's or a load worker's machine had 2 points more of its CPU time stolen in the second baseline.

## Headline figures

For a headline figure, declare five nights beforehand, on seeds not used for tuning, and report them all, void ones too. Four must pass,
and none may exceed 2 times over any 30 s. Run control nights (`--control`) between them: they show what the machines and the cluster do
with no exports.
