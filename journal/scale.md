# Hundreds of nodes, tens of thousands of ranges

The question was what the *number* of nodes and ranges costs, apart from data. `BenchmarkScale` asks it with 256 processes
on 16 CPUs; [docs/scale.md](../docs/scale.md) has the method and today's figures. Each figure here is from one run on a shared machine.

## What stopped it

| Found | How | Change | Result |
|---|---|---|---|
| The cluster collapsed at 10,000 ranges, and had not recovered when the run was stopped. | A node that fell behind was sent all that it lacked of the map. That outlasted the heartbeat's 500 ms, so it asked again, for more. The leader's profile was encoding and copying. | A briefing has a page of 1,000 entries, oldest changes first (8f4984b). | 20,000 ranges in 64 s |
| A plan took 223 ms, twice a second, under the lock that heartbeats need. | `BenchmarkPlan`. It searched all nodes for each range. | Keep the emptiest few until a count changes; plan outside the lock (92e91bb). | 11 ms |
| A pin took 5.3 to 8.1 s. | It wakes every range, and each node then exchanges heartbeats with each peer ten times a second. | Among equally empty nodes, prefer those that are peers already (92e91bb). | 3.4 to 4.4 s; splitting 37 s |
| Moves ran at about 280 a second, so 60,000 would take minutes. | The status during a split. | Spread 8 ranges a node, and split the rest in place (82f5d70). | A tenth of the moves |
| The wait for balance ended early. | 1,200 ranges on 4 nodes took 26 s. A range rested for 3 s after a handover, and a plan in which all rested looked calm. | The rest bars only another handover (92e91bb). | 4 s |
| 256 nodes took 29 s to start. | Each asked all the others about the cluster, ten times a second. | Ask five at a time (8f4984b). | 10 to 15 s |
| Every node woke a hundred times a second to see whether it led the meta group. | Profiles of nodes were mostly the scheduler. | Five times, outside the group. | Idle CPU from 2.5% to 2.2%; pins from 3.2–4.6 s to 2.2–3.6 s |

## Choices

**Pages by version, not by key.** A node then needs no cursor beyond the version that it already sends, and the map may
change between pages. Only a node that is not serving waits for the last page, since only its map can have gaps worth the name.

**Twelve peers before peers are spared.** With no floor, the planner's test made closed trios: two peers each. Two nodes would
then rebuild a dead one alone, and no load could leave its trio. With the floor, the same planner under moves in random
order gives a median of 20 peers, against 44 with no preference. Real runs give about 28, since ranges split while they move.
[Replica sets](replica-sets.md) have since replaced this.

**Eight seeds a node.** One would need fewest moves, but 78 neighbours would share three nodes, and a scan would sit on
them. Eight leaves runs of ten.

**Spacing the oracle's batches.** A node has one request for timestamps under way, and we had counted on that to batch them.
At 520 transactions a second for each node and a round trip under a millisecond, it batches next to nothing. On 64 nodes, 4,000 writes
a second cost the leader about 0.3 of a core beyond its idle load and its own ranges, so 130,000 transactions would cost ten. Nodes now share 20,000 batches
a second. This comes from arithmetic: one machine cannot offer that load. The price is a longer wait for a timestamp.

## On 64 machines

200 million rows, 150,000 row writes and 128,000 reads a second. Each figure is from one run, and the hosts' speed drifted by up to two between runs.

| Found | Change | Result |
|---|---|---|
| Uniform load held, but each partner got 45 MB/s. | `pull` had taken paced nodes for a queue, and shrunk its window to 4 pieces. It now judges by whole pieces' times (`3d0aa64`). | 160 MB/s each, and 323 s |
| Zipf collapsed, and read p99 was 5.5 s on every node. | We blamed [the hot key's lock](hot-keys.md), and fixed it. It collapsed again. Clients that gave up on its leader asked other nodes, which all forwarded and retried. Forwarded reads are now bounded and shared (`0b806ea`). | Reads held. Writes fell behind on slow hosts, with 429s. |
| That leader also coordinated four times its share of transactions. | The client picks its last key's leader if the first's is busy (`b9ec126`). | All committed, but the hosts were quicker too, so the gain is not shown. |
| Exports went on at their least share while writes were refused. | Refusals [slow them further](overload.md#exports-and-refusals). | |
| Under Zipf every node sank to its least share. | Commits wait for the slowest sharer of the hot key, so all nodes saw each node's delays. Commits got a wider margin, and each node watches its own syncs (`d038faf`). | Most shares doubled. The rate rose by a third, since a few hot nodes then set it. Write p99 was 2.2x. |
| Nodes used a third of their shares. | 64 pieces fall unevenly on 64 nodes, and 40 partners in step queue at the unluckiest. The window grows to 256 (`1daeea2`), and a waiting piece moves to an idle second choice (`df9f545`). | On 16 nodes all then used their whole share. On 64 the hosts had slowed, and we stopped the run. |

## Wrong guesses

- *Reporting every range twice a second would be the leader's main load.* It was a fifth of it, and planning a seventh. Most of the
  rest was the transport, answering the pings of 255 links. Reports stayed whole, so a new leader needs no special case.
- *Some idle ranges would never sleep.* An idle node used 2.9% of a core with 94 replicas, and 2.4% with 234 and slower heartbeats.
  Its timers cost more than its ranges.
- *Lockstep would do for testing the planner's peers.* It gave 7 peers a node with no preference at all. Moves that end in random order gave 44.

## Left alone

- Entering a split in the map shifts its tail, on every node. It shows only while thousands of ranges split at once.
- A pin wakes each range for two seconds of heartbeats, which cost more than its two entries.

## Writes on 64 machines, with two rounds and adaptive admission

At `980e2bd`, 64 nodes committed 575,000 row writes a second when offered more, and 4 nodes 60,000 to 66,000. That is 54 to 60% of linear, where it was 53%. Each run is [below](#runs-from-4-nodes-to-64).
The earlier figures were 512,000 at a p99 of 379 ms, and 60,000 at 205 ms. This time 60,000 already built a queue. The hosts differ from day to day, and we ran no old build beside it, so a regression at 4 nodes is not ruled out.
The busiest of the 64 machines was 84% busy at every rate. Nothing that we built reduces the packets between many nodes, so no gain was to be expected.

## Nights on 64 machines

The machines and the method are those of [the 16-machine nights](../docs/performance.md#the-nightly-pull-on-16-machines), with 34 more for the live load and the partners.
These runs are of builds that led up to release 0.1, with no export nodes and with its older latency gates. One run each. Every copy equalled the replay, every transaction committed, and no write was lost.

    tidemark bench --rows 200000000 --writes 150000 --reads 128000 --skew 0 --warmup 25s --baseline 30s \
        --worker I/34 --load-workers 18 --coordinator HOST:7300

| 40 partners at once, 51 GB each | Uniform | Zipf 0.99 |
|---|--:|--:|
| Loading 200 million rows | 38 s | 45 s |
| Slowest `POST /v1/exports` | 1.2 s | 1.3 s |
| Longest wait for a verified copy | 323 s | 405 s |
| Read and write p99 without exports | 3.3 and 35 ms | 5.7 and 87 ms |
| Reads, whole night and worst 5 s | 1.23 and **1.58** | 1.28 and **1.78** |
| Writes, likewise | 1.4 and **4.9** | **2.2** and **12** |
| Cleanup | 3.9 s | 4.2 s |

Under Zipf one account takes about 7,000 writes a second, and its leader is near its limit. On a day when the hosts were slower,
the cluster fell behind there, and answered 429 to between a fifth and a half of all attempts.

## Runs from 4 nodes to 64

Both clusters ran at the same time, with uniform keys, 250,000 rows for each node, and no reads or exports. Each line is one run of 30 s, and a transaction has 10 s to commit.

    tidemark bench --skew 0 --rows 16000000 --partners 0 --reads 0 --writes 512000 --warmup 10s --baseline 15s --duration 5s --after 5s \
        --worker I/24 --load-workers 24 --coordinator HOST:7300

| Nodes | Row writes offered a second | Committed in time | Write p99 in the last 5 s |
|--:|--:|--:|--:|
| 4 | 48,000 | All | 0.23 s |
| 4 | 60,000 | All | 4.1 s, and rising |
| 4 | 80,000 | 83%, or 66,000 | |
| 4 | 100,000 | 60%, or 60,000 | |
| 64 | 512,000 | All | 0.49 s, and falling |
| 64 | 640,000 | All | 5.7 s, and rising |
| 64 | 768,000 | 75%, or 575,000 | |

Beyond their capacity, 64 nodes commit **54 to 60%** of sixteen times what 4 nodes do. The target is 80%. No write was lost in any run.
Among 4 nodes a quarter of a transaction's calls stay on their node, and the rest share packets. Among 64 nearly each call is a packet, and packets are what these machines lack.

Exports have not been measured at these sizes with export nodes. Without them, and with rows and live load in proportion, builds before release 0.1 delivered 0.59, 2.18 and 6.34 GB/s from 4, 16 and 64 nodes. That is **67%** of linear.

**160 partners** on 16 machines, with such a build, all had verified copies within 750 s, for 8.7 s of server CPU each. Reads were at 1.42 over the night, and **2.5** in the worst 5 s; writes at 1.4 and **15**.

## Runs with many nodes and ranges

This is what their number costs, apart from data. All nodes ran on 16 CPUs of one AMD EPYC KVM guest that other jobs shared, with their folders in memory, so **no figure includes
a disk or a network**. Each range held one row. Each column is one run; all are of builds that led up to release 0.1, and the one with 256 nodes ran on a much busier host. CPU is a share of one core.

| | Target | 64 nodes, 20,000 ranges | 256 nodes, 20,000 ranges | 64 nodes, 80,000 ranges |
|---|--:|--:|--:|--:|
| Pin the table, three times | 5 s | 0.8 s | 2.7 to 3.4 s | **5.7 to 6.1 s** |
| Idle node, median | 5% | 3.2% | 3.4% | **5.4%** |
| Idle node, busiest but the meta leader | 5% | 4.0% | **6.0%** | **8.8%** |
| Meta leader, idle | | 26% | 71% | 58% |
| Meta leader, with 4,000 writes/s offered | | 60% | 30% | 75% |
| Writes/s done, and their median latency | | 3,995; 2.4 ms | **1,418; 9.2 s** | 3,996; 4.0 ms |
| Split the table and spread it | | 18 s | 80 s | 126 s |
| Replicas on a node | | 937 or 938 | 234 to 238 | 3,750 or 3,751 |
| Export and check it | | 12 s | 104 s | 41 s |

These runs sent a pin to all ranges at once; today's waves make it take at least 2.5 s. The runs with 64 nodes were made when a node shared ranges with about 30 others.
The targets are set for 20,000 ranges. The last column has four times production's ranges on each node, and misses them.
256 nodes fill the 16 CPUs whenever their ranges are awake, so their pins and writes mostly measure the machine: one build did 1,243 writes a second on that host, and 3,215 on a quieter one.
256 nodes with 80,000 ranges have not been run.

    TIDEMARK_SCALE=256x20000 TMPDIR=/dev/shm go test ./internal/rigs/e2e -run '^$' -bench Scale -benchtime 1x -v

That takes five minutes, ports from 10000 up, and about 40 GB of memory, of which 16 GB is the folders.
Idle CPU is the growth of `cpu_s` in `/v1/status` over 6 s. Each pin finds every range asleep. Writes go to a tenth of the ranges.

## Pinning and sizing 64,000 ranges

The settlement night's table has 64,000 ranges, and should be pinned and sized within 5 s. **That was not shown.** On eight cores that other jobs kept full, 24 storage and 6 export nodes took 850 s of CPU to split a table into 27,384 ranges, and further splits timed out.
So we measured there, and on 12 + 6 nodes with 8,000 ranges, where each storage node has the real night's 2,000 replicas. Ranges held about one row each, folders were in memory, and there was no live load.

| | 8,000 ranges | 27,384 ranges, before the fix below | 64,000 made-up ranges that answer at once (`control.BenchmarkPin`) |
|---|--:|--:|--:|
| Pin | 2.55 to 2.63 s | 3.0 to 5.2 s | 2.7 s |
| Size a whole export | Not recorded | 0.02 to 0.17 s | 600 of them in 0.18 s |
| Size a slice | 0.9 to 3.1 s | 4.0 to 6.7 s | |

A pin's floor is its two broadcasts of 1.2 s each, which are [spread out on purpose](production-counts.md). It takes about 0.8 ms of CPU for each range, in all nodes together, which is half a second on each of 96. The meta leader's own part is 0.2 s.
So on machines we expect a pin of about 3 s, and that leaves 2 s for sizing.

**The worst gap was at the one node that leads a slice's measurement,** since more machines do not shorten its work. With 27,384 ranges it used 5 to 7 s of CPU, and each other export node about 2 to 3 s.
A home that has yet to sort its sections answers for few of a request's, and the leader then looked up the homes of all the others again. Each lookup copied the list of nodes. That was a fifth of its profile, and the collector another fifth.
It now remembers each home, and looks again only when a request's first section has moved. In `export.TestAMeasurementLooksHomesUpAgainOnlyIfTheyMove`, 22 lookups for each section became under 3.

| 8,000 ranges, six slices each, in two clusters each | Before | After |
|---|--:|--:|
| CPU of the leading node, against the median of the other export nodes | 2.3 to 3.0 times | 1.8 to 2.0 times |
| Its CPU, in the quieter runs | 1.2 s | 0.8 s |
| Time to size the slice | 0.9 to 3.1 s | 1.3 to 2.2 s |

The times follow the machine's load, and show no gain. The leader still spends 0.4 s more than the others, which would be 3.2 s of CPU for 64,000 ranges, spread over its cores. We infer that this is the requests themselves, since each is answered for few sections.
These slices had no grant, and so no standing copy. `BenchmarkScale` now sizes a slice too.

When the cluster of 27,384 ranges was stopped and started again, under a load average of 140, it elected a meta leader, but its first node did not serve within a minute. We did not find out whether anything but the load was the cause.

## Bounds on the meta leader's load

| Work | Bound |
|---|---|
| Heartbeats | 400 a second from all nodes, once there are 100. Each of 256 nodes reports every 0.64 s, so status figures are a second or two old. |
| Early heartbeats, with news of ranges | 500 a second from all nodes. |
| The range map | About 1,000 entries in an answer. A starting node serves once it has them all. |
| Timestamps, verdicts, and questions about a key's other holders | For each of the three, 8,000 batches a second from all nodes, from 17 to 64 of them, rising to 20,000 at 160. A node's batches are 8 ms apart with 64 nodes, and 12.8 ms with 256, and up to four are under way. **A write can wait that much longer for each batch that it needs.** A read [normally needs none](../docs/architecture.md#a-read). |
| Questions for point reads, at each voter of the meta group | 20,000 a second from all nodes, once there are 17. One node's are then 3.2 ms apart with 64 nodes. **A read can wait that long.** |
| Placement | A plan takes 16 ms for 20,000 ranges on 256 nodes (`BenchmarkPlan`). There are two a second, or up to 20 while ranges move. |

## Many nodes and ranges in brief

In [runs before release 0.1](#runs-with-many-nodes-and-ranges), which sized no slice, 64 nodes met both with 20,000 ranges, and **missed both** with 80,000. With 20,000 ranges on 256 nodes, the busiest idle nodes **missed** the second. The meta leader is not held to it.

With 8,000 ranges on 12 nodes that shared eight cores, a pin took 2.6 s, and sizing a slice 1.9 s more. The settlement night's 64,000 ranges [were run later](last-settlement.md#64000-ranges), and missed the target.

## What earlier releases did

Every copy was right, and both nights were **void** for latency. [The manual](../docs/performance.md) has the unreleased build's nights.

| Run | Result |
|---|---|
| [Release 0.2](big-table.md#the-night-in-brief): 100 GB on 16 + 6 nodes, with one killed | 41 copies in 309 s |
| [Release 0.4](nights-on-machines.md#the-production-night-in-brief): 51 GB on 64 + 16 nodes, at production's rate of writes | 40 copies in **66.8 s**; the target is 50 |
| [From 4 nodes to 64](#runs-from-4-nodes-to-64) | Writes scaled to **54 to 60%** of linear, and exports without export nodes to **67%**; the target for writes is 80% |
