# Leader leases

Leases have since been removed, because of the limit at the end of this entry. See [frozen clocks](bugs/frozen-clocks.md).

## Problem

A point read must be linearizable, and so must a timestamp from the oracle. A replica that believes it leads may have
been deposed a moment ago, so it needs proof before it answers.

| Option | For | Against |
|---|---|---|
| Ask a majority for each batch of reads (Raft's ReadIndex) | Trusts no clock | A round trip for every read and every timestamp, and work on three nodes |
| The Raft library's lease mode | No messages | It counts ticks, which stand still in a paused process or a sleeping group |
| **A lease on the monotonic clock, granted by a ReadIndex round** | No message for a read; a paused leader wakes to find it expired | Assumes that monotonic clocks run within a fifth of each other |

## Measurement

Commit `127cd37`, against the same code with `HoldsLease` always false, so that reads and timestamps ask a majority.
Three nodes and the load shared 8 cores of a 32-core AMD EPYC guest, over loopback. The two builds ran alternately.

```
tidemark bench --dev 3 --partners 0 --rows 100000 --reads 10000 --writes 2000 --warmup 4s --baseline 15s
```

| Baseline phase, three runs | Lease | Majority |
|---|---|---|
| Read p50, ms | 0.36, 0.49, 0.53 | 0.80, 1.11, 0.86 |
| Read p99, ms | 2.0, 2.4, 2.9 | 8.8, 4.5, 3.4 |
| Write p50, ms | 4.0, 5.6, 6.3 | 5.6, 7.9, 6.2 |
| Server cores | 3.09, 2.80, 2.86 | 4.02, 3.38, 3.30 |

By the medians, a lease takes 43% off a read's p50, 47% off its p99, and 15% off the servers' CPU. The gap in writes
is within the noise. Loopback flatters the majority: between zones, each of its reads would pay a real round trip.

Other jobs kept the guest's load average at 18 to 28. An earlier set of six runs, at 160 to 220, had a read p50 of
0.36 to 0.67 ms against 0.66 to 1.69 ms. Its p99 says nothing: with leases alone it ran from 2.8 to 57 ms.

## The design

A leader answers by itself for 450 ms from when it *sent* a heartbeat that a majority answered. A follower that has
heard from a leader votes for nobody else for 550 ms, and does not stand any sooner. The price is that a dead leader
cannot be replaced in less than that. A read that finds no lease starts a round and waits, so an expired lease costs
one round trip, and no error.

| Hazard | Rule |
|---|---|
| A follower restarts, and forgets its promise | Every replica starts with a promise to nobody. |
| A handover lets the successor ignore promises, and its invitation may arrive at any time | The leader that invites has no lease for the rest of its term. |
| A new leader has not applied what the last one answered | A round counts only once the term's first entry is applied. |
| The right half of a split takes writes while the parent still answers for its keys | A round also waits for a committed split. The new range's replicas start with a promise to the parent's leader, which alone may be elected at once. |
| A follower's election timer runs fast after a stall | Ticks come from a timer that is set anew each time, so they never bunch up. |

A read does not wait for everything that is committed, as ReadIndex normally does. A command is answered only after
its leader has applied it, so nobody can know of a write that the leader has yet to apply.

## Leases and sleep

Renewing a lease takes a round every 150 ms, which thousands of idle ranges cannot afford. So a leader renews only for
5 s after its last read, and a group with nothing to do for 2 s stops ticking. Any request wakes it, and so does the
loss of its leader's node. Promises are kept on the clock and not in ticks, so sleep can delay an election but cannot
make one unsafe.

## What failed

Rounds were first granted strictly in order, on the belief that Raft answers every one. It forgets those that are open
when the leader becomes the only voter, and that leader then served no read for the rest of its term. An answer now
counts for all earlier rounds. `internal/storage/replica/lease_test.go` has this case.

## Suspended machines

Go's monotonic clock stops while a machine is suspended. At `1dd3f3f` a leader that was suspended, and resumed after the others had
moved on, answered stale reads for what was left of its 450 ms. We showed that on real processes, by stopping one and holding
back its `time.Now` with an overlay on the standard library: 3 runs of 3 read an old balance. A lone node also served an export 5 s after its lease had ended.

| Option | Cost of a reading | Against |
|---|--:|---|
| The monotonic clock | 31 ns | It is wrong after a suspension. |
| **`CLOCK_BOOTTIME`, by a system call** | 285 ns | Go offers no way to this clock through the vDSO. |
| The monotonic clock, corrected whenever the wall clock moves against it | Two vDSO calls; not built | A wall clock that is set back can hide a suspension, and a careless correction shortens a follower's promise. |
| A majority for every read | A round trip; see above | It is the only one that also survives a freeze which the hypervisor hides. |

The times are from `go test ./internal/system/boottime -bench .` on a busy 32-core AMD EPYC guest. A point read takes two readings, and more if it is forwarded.
At `87ec9bf`, `perf` gave the clock 0.9% of three nodes' CPU at 30,000 reads a second. Three alternating pairs of runs could not tell it from the commit before:
3.0 to 4.1 cores against 3.7 to 4.0, on a machine so busy that latencies varied several times over. So we kept the simple way.

The same clock now times the catalog's 4 s and the cluster's time, and so exports' leases. Two more faults came to light on the way:

- A meta leader that wakes has the right time, but has not yet logged it, so its catalog still shows ended exports as active. It now
  withholds the time from its briefings until the log has caught up, as a new leader does, whenever 2 s have passed since its last briefing.
- The Go client repeated a commit for as long as its monotonic clock and `RetryFor` allowed. After a suspension, or with a
  `RetryFor` of over ten minutes, the cluster may have forgotten the first outcome. The client now reports an unknown outcome after nine.

The meta leader still measures other nodes' silence and exports' idleness on the monotonic clock. Otherwise a laptop that wakes would give
up every node of its `dev` cluster for dead.

## Limit

A hypervisor that freezes a guest together with all of its clocks defeats any lease, since nothing in the guest shows that time has passed. The wall clock
is no help, because it is corrected only some time after the guest has resumed. [Operations](../docs/failures.md#suspended-machines) says what can then go wrong.

## The rules at cluster version 6

An export's idle time starts again while a node that the partner may be asking cannot serve.
If the export has used that node, this lasts until it returns or is removed. Any other node counts from 2 s after it fails, until `--dead-after`. However often nodes fail, an export ends once they have served for twice its idle limit without a request for it.
