# Regular data in the fault suite and the bench

**The problem.** [A standing copy served old rows](bugs/standing-copy-serves-old-rows.md), and [rising keys stopped writes](bugs/appends-stop-writes.md). Both hid from every random test, because real ledgers are regular.
So the fault suite and the bench each have a further mode, `--regular`. The seeded tests and the reference night keep their workloads.

All runs below were on eight cores that others kept at a load of 25 to 65, so their times and latency gates say little. Each was made once, unless it says otherwise.

## The fault suite

    go run ./cmd/faults --regular --binary tidemark-0.6 --seed 1 --nodes 4 --export-nodes 1 --wait-limit 0 --duration 0 --faults export-kill

| Nodes | Result |
|---|---|
| Release 0.6 | **Both bugs, in one run.** Three slices of seven had an old status, from 15 s on. At 45 s, after about 150,000 rows, two nodes logged "level 0 is too deep", and a pin got no answer for two minutes. The report took 5 minutes, most of them in timeouts. |
| Release 0.6, seed 2 | **Both bugs.** Five copies had an old status. Two nodes logged "level 0 is too deep", and the client stood still for six minutes. The suite had no limit on that wait, so it was interrupted. It has one now, which no run has reached yet. |
| With the fixes | Every promise held, in two runs of `e2e.TestPromisesHoldWithRegularData`. |

Seed 1 on 0.6 and the first run of the test had 600 batches of entries. That took 130 s, so there are now 480, which took 87 s on four of the crowded cores.

## The bench

    tidemark bench --regular --dev 3 --export-nodes 1 --worker 0/1 --node-binary tidemark-0.6 --rows 96000 --ranges 3 --reads 200 --memory-bytes 32MiB \
        --warmup 5s --baseline 10s --after 5s --window 2s --partners 24 --slices 6 --spread 24s --hold 8s --drops 2 --give-up-after 4m FLAGS

| Further flags | Release 0.6 | With the fixes |
|---|---|---|
| `--writes 500 --large-every 250ms` | **Old rows.** Three copies of 24 failed. The first was a slice with the replay's length and another hash. | With `--kill-node 4` too, all 24 equal the replay. |
| `--writes 10000 --large-every 0 --slices 22` | **Writes stopped.** 5,759 of 37,414 transactions committed, and all storage nodes logged "level 0 is too deep". | No node logged that in four minutes. The run was stopped for want of disk, with no verdict. |
| The same, with `--slices 0 --no-download` | All storage nodes logged that within 55 s, and the run was stopped. | All 9,848 transactions committed, and the final export equals the replay. |

The first two runs on 0.6 had `--give-up-after 1m`. No night passed as a whole, with or without the fixes: the gates above are those of correctness, and the latency gates failed or were void on the busy machine.
Exports took up to 30 s to create on 0.6, and up to 58 s with the fixes and a killed export node. So a first run with the fixes and a limit of a minute had only 3 copies of 24 in time, as one on 0.6 had 2. The likely cause is that export nodes give way on a full machine, but that was not checked.

### On a machine of 32 cores

    tidemark bench --dev 5 --export-nodes 2 --regular --memory-bytes 32MiB --drop-every 20s --kill-after 10s --kill-for 10s --node-procs 3 \
        --storage-cpus 0-13 --export-cpus 14-21 --load-cpus 22-25 --partner-cpus 26-31 FLAGS

Commit `5bd030d7` ran one night of each kind, with 48 staggered partners, 12 of them on slices, and 10,000 reads and row writes a second.

| Further flags | Right copies | Link drops | Transactions committed | Longest wait | Cleanup | Write p99 before and in the night |
|---|--:|--:|--:|--:|--:|--:|
| `--kill-node 6`, an export node | 48 of 48 | 116 | 46,749 of 46,749 | 42.9 s | 4.4 s | 100 and 90 ms |
| `--large-every 0 --kill-node 2`, a storage node | 48 of 48 | 115 | 44,499 of 44,499 | 41.4 s | 6.6 s | 14 and 285 ms |

No write was lost, and all 4.7 million reads were right. Both nights were void for latency, since the host took up to 10% of the CPU. The second's slow writes were not traced, and its stores had very little memory.

## What failed first

- **Both patterns at once do not stop writes.** A flush that has a changed status and new rows makes one file that spans the earlier flushes, so Pebble compacts them. The suite's first try passed on 0.6, and its compaction log showed this. So the suite has one phase after the other, and the bench needs two nights.
- **A rewrite must be recent beside a flush.** The first try went 5 MB back with flushes of 4 MiB, which should make level 0 deep enough to be compacted. It now goes back one batch.
- **Random runs hide their own damage.** The bench first chose its stretches at random, and passed on 0.6, probably since each stale row was soon written again. It now sets a stretch eight times and leaves it.

## What is not reached

Both tools hold dozens of staggered instants, but few rows change under them. So neither has been shown to reach the second form of the stall, in which *history* makes the staircase under uniform writes. Only the store's own model has that.
The suite's writes in this mode are checked through its copies, and are not in its replay or its table of waits.
