# Long runs of the fault suite, and one-off checks

[Testing](../docs/testing.md) gives the method. This page records the runs and checks that are too long, or need too many machines, to be tests.

## Runs of the suite and the simulation

Every promise held in each run of this table.

| Build | Run | Size |
|---|---|---|
| `db3183f`, `72fab82`, `732b254` | Three runs on separate machines with `--url ... --seed 7`, before export nodes existed. They had power cuts, partitions, a disk capped at 30 operations a second (writes took up to 3.4 s), and three wall clocks stepped at once by 3 to 7 hours. | 429,000 operations |
| `1cf139b` | `--duration 0 --every-role --seed 11`, with no export nodes. | |
| Not recorded | `--duration 0 --every-role --seed 13 --rate 300`. | 26 faults, 279,000 operations |
| Not recorded | Faults of storage nodes with two export nodes present, on seeds 11 and 12 | 69 faults, 567,000 operations |
| `0cd99cf` | Three runs of `--duration 0 --rate 300` side by side on a busy 32-core machine: seeds 8101 and 8102 with export nodes, and 8103 without. No transaction was left in doubt. The longest write took 10 s, while two nodes were cut off from three. | 113 faults, 1.4 million operations |
| `0108926` | The simulation's first 1,000 seeds | 4 minutes on 4 busy cores |

A machine that is short of CPU breaks `--wait-limit` without any fault in the product. With nine times as many runnable threads as cores, writes took up to 6 s beside a suspended export node.

## After commits began to be answered before they are logged

The suite gained witnesses, which read a transaction's rows once it is acknowledged, and a table that keeps being replaced. To see that it can catch this kind of mistake, we built nodes whose new
leaders serve rows that are in doubt. The suite reported six stale reads within three faults. With the additions, the long test of every kind of fault took 433 s, against 400 s.

No run below lost, tore or misread a write.

| Build | Run | Result |
|---|---|---|
| `180ada8` | Seed 70101, every kind, before the additions | Every promise held in 42 faults and 942,000 operations. |
| `5a602bf` | Seed 80213, with seven nodes and the clients on two cores | Every promise held in 18 faults and 206,000 operations. |
| `5a602bf` | Seed 80211, `--every-role --export-nodes 0`: 75 faults | **Cleanup failed.** A schedule that was created and deleted while a node was paused fired again. That is [a request that outlived its client](abandoned-requests.md). |
| `5a602bf` | Seed 80212, every fault of export nodes: 26 faults | **Six new exports got 429** from a cluster that was not saturated, each within 0.3 s of the end of another export's short lease. Admission counted that export as endangered by the newcomer. |
| `8336027` | After both were fixed: seeds 90311 to 90313 for storage nodes and 90314 for export nodes, with `--every-role`. They gave the current recovery times. | Every promise held in 101 faults and 1.6 million operations. |
| `8336027` | Seed 80212 again, 90315 on two cores, and 90316 with wide rows | The suite reported no breach in 42 faults and 646,000 operations. It does not check memory. |

Several of those times are longer than the ones that `1cf139b` gave. A write took up to 15 s while two nodes were down, against 5 s, and full replication after a rolling restart took 14 s, against 7 s.
The earlier run had a tmpfs, no witnesses and no table being replaced. We did not run the old build under the new load, so we cannot say how much of the difference is the product's.

### Wide rows, crowds and small limits

| Run | Result |
|---|---|
| Seed 80207, `--crowd 16 --rate 800` on six cores | Every promise held, and 935 attempts were refused as too many. The longest write took 41 s. |
| Seeds 70107 and 90316, `--wide`, with a full disk | Writes through other nodes took up to 0.3 s on six cores, and 5.4 s on four. |
| Seeds 70103, 70108 and 90316, `--wide` and `--memory-limit 512MiB`, on four busy cores | Nodes logged up to 550 MiB resident. |
| Seed 80206, `--wide` and `--export-disk-bytes 24MB` | The oldest instant was ended, and nodes reported up to 26.7 MB. We estimate that history grew by over 4% of the limit a second, which is twice what the limit allows for. |
| Seed 80204, the same with both export nodes paused | The Go client took 17 MB in 8 s. A plain client took about 120 s, half of it waiting for the paused nodes, and so passed the suite's 90 s. |

We made three mistakes in the additions. Replacing a table all the time kept ranges moving, so the cluster never looked whole between faults. A `DELETE` that a paused node had held up removed the table for good,
which left transactions unsettled and the replay wrong. A crowd that hung up after a second was never refused, because a transaction may wait 2 s for its turn.

### A wait that was blamed on the wrong fault

Seed 5 once reported a pin of 2.09 s during `export-dead-for-good`, where the limit is 2 s. The pin began at 204.69 s, just behind another, when pins were taking 0.2 to 0.3 s each.
At 205.12 s the suite began its next fault, which muted the meta leader. A request is held to the limit of the fault in which it began, so the export nodes were blamed for that election.
The check is unchanged. The suite now lets the limit pass after each fault of export nodes, so a request has either ended or broken it before the next fault.
Excusing every request that overlaps a later fault would have hidden one that the export nodes had really held up.

### A give-up that never reached a moved node

`TestAClusterMovesWithoutADeadNodeOnceThatIsGivenUp` failed in one of seven runs on a crowded machine, and the fault was the product's. The word came 60 ms after two nodes had started at new addresses, before they had found each other.
A node repeats a give-up until the meta group records it, but did so only to nodes that were connected as members, and one that waits at a new address is not. So the cluster waited until the command was given again.
The word now goes to those too. `TestAGiveUpReachesAMovedNodeThatIsFoundLater` forces that order.

## One-off checks

These were done on one busy machine, after export nodes had been added and before `56fc634`.

| What was tried | Result |
|---|---|
| Five nodes of release 0.1 were killed under the suite's load and a `load`, with four instants half downloaded, and started with the new build | Every promise held. Curl, a resume token and the `pull` of either release went on to the same bytes. So did fresh downloads after more writes, splits and a second kill. |
| `pull --base` of a million rows, of which 5%, 48% or all had changed | The same file, from 5.6%, 51% and 100.3% of a whole copy's bytes on the wire |
| Twelve downloads from one node on one core, beside live reads | New exports whose leases were too short for their share got 429, and those with long leases were admitted. The downloads were not followed to their end. |
| The suite with `--export-disk-bytes` of 6 MB, through kills, a pause and an emptied disk | Every promise held, and no cache exceeded 5 MB. History stayed too small to end an instant. |

A second recorder and checker, which share no code with the suite, tried what the suite lacks while nodes were killed, paused or given empty and old disks.
They ran against release 0.1, `1dd3f3f`.

| What was tried | Result |
|---|---|
| Patches by plain HTTP with no fallback, killed `pull`s, tables and keys that are deleted, adds at the limits of `int64` and `decimal`, and 400 readers of one key whose leader is paused | No breach in 620,000 commits, 1,374 exports and 45 faults, on 8 cores |
| 600 writers of hot keys, with five nodes and the clients on two cores | No breach, but a transaction took up to 32 s |
| The same on one core | **Some clients gave up after 90 s.** Reads and exports then differed from a replay that lacked their transactions. That this is the only cause was shown for one record from two cores, and not for these. |
| Disks of 30 MiB/s whose cached pages were dropped every few seconds | All 100 copies and 106,000 reads were right |
| 660 exports that ended, for all four reasons and up to 200 at once | Every node gave each one's 410 and reason, also after all were killed |
| Cache files flipped, zeroed, cut short, removed or overwritten with one another, 7,054 times | All 158 of curl's files and 398 of `pull`'s were right |

## Were writes with two nodes down slowed by two-round commits?

The longest write with two of five nodes down was about 5 s in older tables, and 15 s in the newest. We ran seed 5150 of the same suite against four builds side by side, once each.
With two nodes killed, it was 12.5 s at `56fc634` and 10.4 s at `980e2bd`. With two cut off, it was 14.3 and 10.0 s. So two-round commits and adaptive admission did not cause the rise. We ran no build older than `56fc634`.

## Power cuts and partitions with export nodes

Export nodes, commits that are answered before they are logged, and states that are saved in parts had never met a real power cut. So we listed the promises afresh and compared them with what the suite records.
The suite never ran `pull` itself, and with `--url` it did not require the cluster to heal. It now does both. It also excused any 404 of a transaction that wrote to the table that keeps being replaced, and now the 404 must name that table.
No fault test had a table of many pieces, ran `load`, or deleted a key. A second checker, which shares no code with the suite or the product, did those beside it, with transactions of 200 rows that each span a table of 70 MB.
Both checkers repeat each transaction until it is settled, before the replay.

First we showed that the check can fail.

| Planted fault | Result |
|---|---|
| On one machine, every node's folder was rolled back by 5 s | The suite reported nine promises broken, and the second checker 78 breaches. The same run with only a kill passed. |
| On separate machines, a build that never syncs its log lost power on all nodes | The suite reported ten promises broken, among them 4,740 reads and 34 exports. So the power cuts do drop unsynced writes. |

Each run below had five storage nodes, two export nodes and the clients on eight virtual machines. Every promise held, no node crashed, and no run was repeated.

| Build | Run | Operations | Longest write |
|---|---|--:|--:|
| `2c11adb` | Seed 1101, nodes of one core, the fixed plan of 26 faults. The second checker made 65 copies. | 532,000 | 18.5 s |
| The changes for a returning node, before they were rebased as `d169a5a` | Seed 2201, nodes of one core with `--memory-limit 512MiB`, 37 random faults. The second checker made 41 copies. | 332,000 | 15.2 s |
| `440a2bb` | Seed 3301, storage nodes of two cores, the fixed plan and 12 more faults. It gave [the figures below](#on-separate-machines). | 666,000 | 21.3 s |
| `440a2bb` | Seed 3302, `--wide` and `--export-disk-bytes 24MB`, four power cuts, without the second checker. The limit ended no export, so history may never have reached it. | 55,000 | Not kept |
| `91ba469` | Seed 4401, nodes of one core, the fixed plan, after the last fix. The second checker made 59 copies. | 517,000 | 15.1 s |

The first run showed two delays. Five transactions whose table was deleted under them waited for their whole 10 s deadline, and `31ceec9` ends such a request at once.
Two commits through the Go client took 14 s while one node was cut off for 8 s, and so ended 6 to 7 s after the link had come back. TCP's doubling pauses would explain that, since they add up to 12.6 s, but we did not confirm it.
The run of seed 3301 had no such commit, but that of seed 4401 had one again. Nothing has been changed for it.

These runs did not step clocks, fill disks, use TLS, or measure read latency. Their tables are far smaller than a node's memory.

If a fault of a storage node followed one of export nodes at once, a write that met both could be blamed on the export nodes. That was seen at `--rate 3000`, and [has since been fixed](#a-wait-that-was-blamed-on-the-wrong-fault).

## The last check of release 0.4

The promises were listed afresh, without the product's authors, and held against records of real processes on one busy machine. The checkers are not in this repository. **No run lost a write, applied one twice or gave a wrong answer.** Two other checks failed, and are explained below.
First the checkers caught all 52 lies that were planted in a record, four bugs that were planted in the product, and three commits that were added to a record or left out of it.

| Build | Run | Commits | Faults | Result |
|---|---|--:|--:|---|
| `c4a97b01` | Mixed faults, two at once | 130,000 | 53 | Held |
| | 13 + 2 nodes | 153,000 | 33 | Held |
| | Stalls of all nodes, with 200 writers | 225,000 | 16 | Held |
| | 8,000 callers of the Go client, through stalls, a freeze of 25 s and a kill of all nodes | 958,000 | 8 | Held |
| | TLS, five S3 tools, grants, slices and 21 restores into new clusters, with zones and all nodes killed | 20,000 | 26 | Held |
| | Upgrades from formats 1 to 3 under load, and again with a node that never returns | | | Held |
| | The suite, seed 5 | 691,000 | 47 | **One check failed** |
| | `pull --retry-for 10s` while an export node dies, two runs | | 2 | **5 of 24 pulls gave up** |
| `7d8f570c` | 12 + 3 nodes in three zones | 270,000 | 16 | Held |
| | Old and empty disks | 238,000 | 33 | Held, with one vouch |
| | 40 partners, while the meta leader is replaced and returns | 172,000 | 4 | Held |
| | 12 partners of wide rows | 79,000 | 42 | Held |
| | 4,000 callers on 13 nodes, through stalls and lost meta leaders | 619,000 | 8 | Held |
| | 8,000 callers, through stalls and a freeze of 95 s | 915,000 | 5 | Held |
| | The run with TLS again, with 20 restores | 17,000 | 33 | Held |
| `2411e51d` | Mixed faults for 70 s | 42,000 | 21 | Held |
| | `pull --retry-for 10s`, after its fix | | 1 | All 12 pulls were right |

**The suite failed the same check on a new seed, 303477398, on `7d8f570c`.** We interrupted it after 43 of its 47 faults and 572,000 commits, for lack of time. Its cores were 9% idle. Of 23 breaches it printed four: one such 503 as is described next, a write of 2.04 s, and pins of 2.1 and 3.2 s. Busy cores are the likely cause of those times, but we did not show that. Every other promise held.

**Seed 5 broke "no write or pin waits for an export node" 11 times,** on three cores that were 5% idle. It was not run again. One pin took 2.39 s, and admission refused another for 1.2 s while an export node was drained.
Two transactions got 503 because the suite had just created their table again. That answer came 36 times, also while the export nodes were well, and the check blames them for any 503. The seven breaches that were not printed fit a burst of it at 878 s.

**Four pulls gave up wrongly.** When the node that leads a measurement dies, the next one counts from zero, but progress was kept as its highest value. It stood still for 16 s while the scan went on. `1821ebde` fixed that.
The fifth gave up before any fault, when its export showed no progress for 10 s on nodes that we let run for only 3% of the time.

Most other 503s and 504s came within 5 s of a fault. About 1,300 later ones came while ranges waited for that vouch, since a node had restarted 4 s after another lost its disk. A few others were not traced, because the record lacks their messages.
In the floods, 7 to 9% of the calls were refused or ran out of time, and wrote nothing. A quarter had deadlines under 0.3 s.

These runs did not cover latency, power cuts, memory and disk limits, proxies, deliveries, `give-up`, `ranges recover`, clones or bad blocks in the meta group. Only the suite had wrong clocks, corrupt or full disks, and rolling upgrades.

## The wait for export nodes

These runs [traced that check's failures](bugs/export-node-delays-writes.md). All had the default limits and rate, on a machine whose other cores and whose disk were busy. Every other promise held in each.
The first fixes are those to repeats, gathering, shared pins and admission. The later ones are those to seals, small pieces, late turns, and the peers of a full export node.

| Build | Run | Cores | Commits | Faults | Breaches of that check |
|---|---|--:|--:|--:|---|
| Before | Seed 5, ended after ten minutes | 3 | 195,000 | 18 | **1,320** |
| | A control, whose fault does nothing | 3 | 89,000 | 0 | **878** |
| First fixes | Seed 5 | 6 | 701,000 | 47 | **3,** of 2.0 to 2.2 s, as both export nodes died. Tests ran on the same cores, at the lowest priority. |
| Later fixes | Seed 303477398, ended once it had failed | 6 | 187,000 | 15 | **428,** all while the disk's syncs took over 100 ms |
| | Seed 5, six kinds of fault of export nodes | 6 | 83,000 | 6 | **1,** of 2.2 s, while the last run's nodes and checker were still on the same cores |
| | Seed 20270109, named beforehand, and ended once it had failed | 6 | 473,000 | 39 | **1,** of 2.06 s in four tries, two of them refused because its table was being made again. The host stole 5 to 11% of the cores. |
| | Seed 4711, named beforehand, in three zones | 6 | 163,000 | 6 | None, but no fault of that run strikes only export nodes |
| | Seed 5, the six kinds | 6 | 83,000 | 6 | **3,561,** in the two faults during which the slowest sync of each second took 50 to 200 ms |
| | The same, ended early | 6 | 47,000 | 4 | **1,844,** with the disk as slow throughout |

So none of those runs with faults of export nodes passed.
Eight controls of 40 or 45 s compared settings of the scheduler, a lower rate and six cores. They were killed, and not checked. Two runs with wide rows are [on their own page](bugs/starved-suite.md#a-second-attempt).

### On eight cores

These runs followed. They had the default limits and rate, and eight AMD EPYC cores of their own on a busy machine. **In all but one, the nodes' folders were on a tmpfs.** Every promise held in each.
The times are the longest through other nodes while only export nodes had faults, and their limit is 2 s.

| Build | Run | Commits | Faults | Write | Pin |
|---|---|--:|--:|--:|--:|
| `544160f6` | Seed 5, the six kinds | 56,000 | 6 | 0.22 s | 0.64 s |
| | Seed 5 | 496,000 | 47 | 0.26 s | 0.86 s |
| `8c8a35da`, with drafts of the Go client's [withdrawals](bugs/backlog-after-stall.md) | Seed 5, the six kinds | 65,000 | 6 | 0.23 s | 0.58 s |
| | Seed 4711, with `--zones 3`. No fault of that run strikes only export nodes. | 199,000 | 10 | |  |
| | Seed 303477398 | 460,000 | 47 | 0.40 s | 0.79 s |
| `887d6e51` | Seed 20270109 | 485,000 | 47 | 0.43 s | 0.73 s |
| | Seed 5, the six kinds, as CI runs it | 71,000 | 6 | 0.22 s | 0.40 s |
| | The same | 63,000 | 6 | 0.28 s | 0.56 s |
| | The same | 66,000 | 6 | 0.41 s | 0.42 s |
| | The same, on the shared disk | 70,000 | 6 | 0.44 s | 0.74 s |
| `054a0e67`, with all the fixes | Seed 5 | 484,000 | 47 | 0.30 s | 0.61 s |
| | Seed 303477398 | 449,000 | 47 | 0.31 s | 0.74 s |

The first two passed before the last two fixes, so it is the setting that made the difference, and not those fixes. We did not repeat the runs on three or six cores.

## An independent record

A model-run tester ran `054a0e67` for 31 minutes on four storage and two export nodes, with a load and a checker that are not the project's. It found no breach in 840,490 requests and 4,221 exports.

| Fault | Times that it took effect |
|---|--:|
| Kills, stops and pauses | 99 |
| Cut, slow or reset links | 88 |
| Power cuts that lost unsynced data | 38 |
| Limits on memory, and on disk | 17 and 18 |
| Clones of a node | 5 |
| Bad blocks in the meta group, and elsewhere | 2 and 6 |
| Old disks, and empty ones | 6 and 2 |
| `nodes vouch`, `give-up` and `remove` | 2, 3 and 2 |
| `ranges recover`, five of them with the meta group | 9 |

Recoveries from a replica that lagged tore five transactions, and named each. Two more vouches were needed after a restart beside a lost disk, which is [a known wait](bugs/waits-for-operator.md).
The checker caught 54 of 56 lies that were planted in a sample of the record. The tester traced both misses to where they fell, and the same lies were caught elsewhere.
The record says nothing of latency, clocks, zones, upgrades, backups, TLS, S3, two old disks, bad blocks on every replica, or changes of the catalog just before the meta group is lost.

## Recovery times

Each time below is the worst that one run saw for its kind of fault, and is not a bound. A write counts from its first attempt to its outcome. All are from before [confirmed replicas](confirmed-replicas.md).

### Faults of storage nodes

The method is `go run ./cmd/faults --duration 0 --every-role --rate 300 --export-nodes 0`, with the kinds divided among three clusters.
Each cluster's five nodes and clients shared 4 AMD EPYC cores, and all shared one virtual disk.
The tables had a few megabytes, and `--dead-after` was 8 s.

| Fault | Longest write | Through other nodes | Longest download pause | To full replication |
|---|---|---|---|---|
| Kill and restart | 1.0 s | 1.0 s | 0.5 s | 7.0 s |
| Dead for good | 0.9 s | 0.9 s | 0.5 s | 14.1 s, including `--dead-after` |
| Empty, old, corrupt or full disk | 2.5 s | 2.5 s | 0.9 s | 12.1 s |
| A clock stepped, with a kill and restart | 1.5 s | 1.4 s | 0.8 s | 12.7 s |
| A node added and another drained | 0.6 s | 0.6 s | 0.3 s | 15.6 s |
| Rolling restart | 2.3 s | | 0.3 s | 14.0 s |
| One node paused or cut off | 5.5 s | 2.2 s | 3.2 s | 14.9 s |
| One link cut | 1.4 s | 1.4 s | 1.1 s | 2.7 s |
| Flickering links, or one node after another paused | 6.0 s | 5.9 s | 3.1 s | 5.2 s |
| Two nodes killed at once | 15.1 s | 8.0 s | 1.8 s | 9.5 s |
| Two nodes cut off from three | 14.5 s | 9.2 s | 4.6 s | 6.3 s |
| All nodes killed | 6.3 s | | 6.1 s | 13.6 s |

In the last three rows, some ranges have no majority until the fault ends, so those times include the fault's length.
The clients wait for a silent node for 1 s, then 2 s, then 3 s. "Through other nodes" leaves out the writes that were sent to the node that was struck.
The time to full replication counts from when the node is started again, or from its death if it never is.

### Faults of export nodes

The method is the same, with two export nodes on the same four cores. Each fault struck one of them, and then both.

| Fault | Longest write through other nodes | Longest pin through other nodes | Longest download pause |
|---|---|---|---|
| Killed, dead for good, or drained and replaced | 1.5 s | 1.0 s | 0.7 s |
| Empty, old or full disk | 0.6 s | 1.9 s | 1.6 s |
| Paused and killed in turn | 1.0 s | 1.1 s | 2.1 s |
| Paused or suspended | 1.2 s | 0.8 s | 5.1 s |
| Cut off, both ways or one way | 0.8 s | 0.8 s | 4.1 s |

The long pauses include the time that a plain client waits for each silent node that it tries.

### On separate machines

Five storage nodes ran on virtual machines of 2 AMD EPYC cores, and two export nodes on machines of 1 core, with `--split-bytes 8MiB --dead-after 20s`.
An eighth machine ran `faults --url ... --binary ... --rate 300` for 12 minutes, through 38 faults. A power cut drops unsynced writes, and a partition drops packets.
The meta leader was among the victims of power cuts, of partitions in both directions and in one, and of pauses.

Every promise held in 666,000 operations, of which 208,000 were commits and 1,634 were exports. No transaction was left in doubt, and cleanup took 4 s.
A second checker, which is not in this repository, kept rewriting a table of 70 MB meanwhile. All of its 80 copies by curl, `pull` and `pull --base` equalled its replay,
all 58 runs of `load` left the right table, and none of 169 deleted keys was accepted after 5 s.

The table covers the first 26 faults, which came on a fixed plan. Each time is the worst of one run, and includes the fault's length if some range had no majority.

| Fault | Longest write | Through other nodes | Longest download pause |
|---|---|---|---|
| Power cut of one storage node, for 1 to 35 s | 3.1 s | 3.1 s | 3.1 s |
| Power cut of two or three storage nodes for 5 s | 8.4 s | 7.1 s | 6.7 s |
| Power cut of all nodes, and another as they started | 10.9 s | | 5.9 s |
| Power cut of all nodes for 2 s, while an emptied disk was being rebuilt | 5.9 s | | 6.2 s |
| Power cut of all nodes for 8 s, while three had slow disks and lost packets | 12.4 s | | 11.6 s |
| One storage node cut off for 8 s, both ways or one way, or paused for 7 s | 6.1 s | 3.1 s | 4.1 s |
| Two storage nodes cut off for 8 to 10 s, both ways or one way | 12.9 s | 9.7 s | 3.1 s |
| Export nodes without power, cut off, paused or emptied | 3.7 s | 0.6 s | 5.5 s |

The other 12 faults were the replacement of one machine, and then faults drawn at random about 6 s apart, which left no time for repair. A write then took up to 21 s.
In [two other runs](fault-runs.md#power-cuts-and-partitions-with-export-nodes), whose nodes had one core each, a write took 14 s while one node was cut off for 8 s.

## Retirements, markers and old disks

A model-run tester that had written none of the code recorded what clients sent and got back, while ranges were retired and nodes were put back to old images. Its load and checker are not the project's.
The checker settles every transaction in doubt, replays the commits, and holds each read and export to that replay. Beside its usual tables, one is a ring of appended and deleted rows, with writes, splits and faults aimed at each freeze.
Another is purged by `rows delete` while some rows stop matching. Images were taken of frozen, killed and stopped nodes. They were put back on the same boot or a new one: alone, beside a death, or after a write that only a dead node had witnessed. Nobody vouched after those.

| Commit | Storage nodes | Besides old disks | Faults | Old disks | Commits | Exports | Breaches |
|---|---|---|--:|--:|--:|--:|---|
| `b95347bf` | 5 | Every kind of fault, changes of columns, loads | 30 | 3 | 30,006 | 659 | None, but the checker had to learn `snapshot_late` |
| `b95347bf` | 3 | Restarts beside a dead node | 12 | 6 | 37,278 | 617 | None |
| `b95347bf` | 4 | Mixed with release 0.5, and then upgraded | 41 | 4 | 37,327 | 746 | None |
| `bbfa9d22` | 4 | Standing copies | 21 | 3 | 38,258 | 481 | None |
| `bbfa9d22` | 6 | Zones, and restarts of all | | | | | [**Eleven ranges stopped for good**](bugs/retired-replica-in-the-way.md). The run was ended, and its record was not checked. |
| `211259dd` | 3 | Stalling logs | 61 | 4 | 22,058 | 402 | None |
| `3205c527` | 6 | Zones, as in the run that failed | 53 | 6 | 34,227 | 617 | None |
| `3205c527` | 4 | Stalling logs, empty disks, removals | 50 | 8 | 25,256 | 448 | None |
| `3205c527` | 3 | Damaged files, and no old disk | 37 | 0 | 35,068 | 550 | None |
| `7e99cbe4` | 6 | Nodes that stutter, and slow links | 29 | 6 | 30,181 | 1,315 | None |
| `7e99cbe4` | 3 | Mixed with release 0.5, and then upgraded | 46 | 12 | 26,990 | 417 | None |
| `393cde87` | 5 | Every kind of fault, changes of columns, loads | 70 | 3 | 44,562 | 1,437 | None |
| `393cde87` | 6 | Zones, and restarts of all | 71 | 7 | 34,070 | 725 | None |
| `393cde87` | 3 | Stalling logs, standing copies | 82 | 11 | 35,168 | 468 | None |

The runs took 3 to 7 minutes each, on a crowded machine, and have no seeds. The thirteen that were checked had 3.0 million reads and 207,000 purged rows. The last ten of those logged 425 rounds of freezing and 271 successions.
The checker caught all 55 kinds of lie that were planted in its records. *Stalling logs* is a build whose log pauses before a write for up to 1.5 s, so that leaders answer early and a kill loses what was waiting.
It also flushes its store every 300 ms, retires ranges after 2 s, and always lets observers put off applying.

On whole nodes, where power cuts lose unsynced data, `whole.TestAnOldDiskAndAnAbsentNodeUndoNoRetirement` passed 45 seeds. Random stories of an old disk and a lagging node found [a second bug](bugs/old-disk-beside-sleeping-leaders.md) in 2 of 130 seeds, and passed 300 once that was fixed.
400 purges with random conditions on a compound key deleted what a model did.

The record says nothing of latency, clocks, backups, `ranges recover`, a retry that comes after its range has been retired, or whether a double fault needs an operator while the other node is away. No run made sure of reading ahead, or of a tie being broken.
Reading the code left two things open:

- A range's refusal of a second prepare of one attempt is not gated by version. In a log of release 0.5 that can occur only just after a recovery has joined two neighbours, where 0.5 loses a write. Replicas of the two releases would then differ.
- A marker outlasts a later run of its node that could not write it, such as one of release 0.5 or on another machine. If an operator has vouched for that run while half of the witnesses were cut off, those would uphold the marker beside the old folder. This was not tried.

## Observers that adopt effects

Another model-run tester used the same checker once observers [adopted effects](observing-effects.md), and leaders had their own apply workers. It added three things.

- One instant is held throughout, also across an upgrade. Others are first read when they are up to two minutes old: whole, as slices, and as changes since the first.
- The nodes' counters are summed, to show what a run reached. A scan that does not match its totals is a breach, since no client would see it.
- An export node stays away for most of a minute, and its catching up is timed.

| Commit | Storage and export nodes | Mix | Faults | Commits | Exports | Entries adopted | Flagged |
|---|---|---|--:|--:|--:|--:|---|
| `caaa0642` | 4, 2 | Every kind of fault, changes of columns, loads | 35 | 21,816 | 654 | 78% | None |
| `caaa0642` | 3, 2 | Old disks. Standing copies were built, but never used. | 20 | 35,894 | 734 | 84% | None |
| `5725376c` | 3, 2 | Mixed with release 0.5, and then upgraded | 26 | 41,810 | 956 | 85% | None |
| `5725376c` | 3, 2 | Standing copies | 12 | 44,888 | 202 | 88% | One 503 |
| `5725376c` | 3, 2 | Large pieces, for second nights | 19 | 30,932 | 401 | 89% | None |
| `5725376c` | 4, 2 | Mixed with `fa28ea1f`, and then upgraded | 34 | 25,835 | 697 | 76% | None |
| `5725376c` | 3, 2 | The race detector | 11 | 2,350 | 129 | 73% | 33 failed tries |
| `88f7800f` | 3, 2 | Stalling logs, whose checkpoints empty the backlogs | 34 | 15,743 | 609 | 20% | None |
| `88f7800f` | 3, 2 | Damaged files | 28 | 26,902 | 661 | 80% | None |
| `88f7800f` | 3, 2 | 80 writers on two hot keys of each table | 25 | 122,943 | 880 | 94% | None |
| `88f7800f` | 3, 2 | Only tables whose columns change and whose rows are replaced | 22 | 40,575 | 554 | 87% | None |
| `88f7800f` | 6, 3 | Zones, small ranges, every kind of fault | 41 | 28,764 | 827 | 74% | None |
| `5725376c` | 3, 2 | The race detector | 16 | 3,887 | 172 | 73% | None |
| `88f7800f` | 3, 1 | Long faults, beside 6 MB/s of other writes | 8 | 35,874 | 888 | 75% | None |
| `c355b3f4` | 3, 2 | Rows of about 60 KB | 24 | 31,721 | 699 | 84% | None |
| `c355b3f4` | 4, 2 | Release 0.5, with old disks, loads and purges | 49 | 43,874 | 968 | 80% | 34 answers |
| `76e61862`, before it was rebased | 3, 2 | An export node away for 45 to 60 s | 3 | 62,202 | 957 | 87% | None |
| `55b47fc2` | 3, 2 | Likewise, with 1,000 commits a second | 3 | 180,422 | 411 | 67% | None |
| `55b47fc2` | 4, 2 | Release 0.5, with old disks, loads and purges | 38 | 53,184 | 1,054 | 82% | None |
| `21d66907` | 4, 2 | Every kind of fault, changes of columns, loads | 36 | 24,932 | 946 | 78% | None |
| `21d66907` | 3, 2 | Standing copies | 13 | 46,160 | 218 | 88% | None |
| `21d66907` | 3, 2 | Large pieces, and an export node away | 10 | 35,002 | 374 | 88% | None |
| `21d66907` | 4, 2 | Release 0.5, with old disks, loads and purges | 39 | 29,312 | 670 | 77% | None |
| `21d66907` | 4, 2 | Mixed with `fa28ea1f`, and then upgraded | 35 | 29,554 | 743 | 73% | None |

No run had a lost write, a wrong row or a scan that did not match its totals. Each took 3 to 5 minutes on crowded cores, and has no seed. The last five came after the last change of code.
The 24 had 581 faults, 56 of them old disks, with a million commits, 5.1 million reads, 1,663 changes of columns, 216 successions and 184,000 purged rows.
Of 15,404 exports, 3,295 were slices, 1,299 were changes, and 1,728 were of the instants that had been held. Nodes sent 15,719 pieces as patches, and three runs used standing copies, for 113 MB.
In eight returns, an export node was within 1.5 s of its voters after 3 to 8 s. That load does not saturate it, so this says nothing of [a node that is far behind](bugs/export-node-never-catches-up.md).

Three runs were flagged.

- **The one 503** came 0.2 s after the meta group began a new term, as it does when it finds an old disk. The checker allows 8 s for recovery, and had counted those from the taking of the image. It now counts from the old disk's return.
- **The 33 failed tries** came 8 to 11 s after a node was told to stop, under the race detector, on badly crowded cores. [Those cores were the cause](last-record.md#does-an-orderly-stop-fail-requests). A second run under the race detector, with another mix, had none. Neither found a race.
- **The 34 answers** came before the upgrade was finished. Release 0.5 has no `delete-rows`, and the changelog says that a replacement then needs `discard_writes`. The checker learned both.

The checker caught all 55 kinds of lie that were planted in its records. Two builds had planted faults too: their observers left out one adopted row in 307, or about one other record in 31.
Both were found within 8 s, by the count of mismatches alone. No client got a wrong byte in their 450 exports, since the totals sent each such scan to another replica.
The record says nothing of latency, clocks, backups, sources, or power cuts that lose unsynced data. It does not judge where leaders are placed, and no counter shows that a piece stayed open between a comparison's questions.

### The tests that were changed

The tester also read every change to a test that `fa28ea1f` had, and the lines that later commits took out of newer tests.

| Test | What had been lost | Now |
|---|---|---|
| `whole.TestObserversAdoptEffectsThroughFaultsAndServeEveryInstant` | Any bound on the entries that are applied, and transactions across ranges | It has both, with the other clients at rest. It also reads the instant from before each fault, and allows no mismatch. It finds the first planted fault, but not the second. |
| `observer.TestAnObserverTakesEachEntryOnceWhateverEffectsItIsOffered` | Orders of six steps | It tries them again, in 52 s. |
| `pgcopy.FuzzReadRow` | Every json value that is valid, but not in Tidemark's form | Such a value must be refused, or make one line that no export has. |
| `whole.TestACutDamagedOrMixedUpBackupReplacesNothing` | The first format that is unknown | It tries that one. |
| `week.TestPostgreSQLKeepsAnOlderReadersRowsWhenAllAreReplaced` | That `sync` prints nothing | It may speak only of its wait. |

The others are as strict as before, or went with what they tested. The pull of a changed table now has a link of 10 kB/s, and `client.TestComparingIsNeverMuchSlowerThanAWholeCopyAndGoesOnWhereItIsQuicker` has the former 6 MB/s, on a simulated clock.
No test now checks that the observers' reported lag is large when they are far behind, as one of the deleted tests of their delay did.

## A reboot, a rebuild and a resizing

Each row below is a benchmark in `internal/rigs/e2e`, with all nodes on one machine of 32 cores and one disk.

| Benchmark | Result | Live traffic meanwhile |
|---|---|---|
| `Reboot`: one node of three is away for ten minutes, at 11.7 MB/s; one run | It was sent 1.10 times the 7 GB that it missed and no whole range, in 39 s. | Write p99 rose from 18 to 246 ms while it caught up. |
| `Rebuild`, with `-rebuild-rows 3000000`: one node of 24 dies with 640 MB; three runs | It was rebuilt at 305 to 383 MB/s, from 10 or more nodes onto 15 or more. | Read p99 rose from about 2 ms to between 3.2 and 4.6. |
| `Resize`: a ninth node is added, and drained; one run | That moved 0.97 and 1.00 times the least possible. | There was none. |

## The suite's load and faults

**The load.** Plain HTTP clients, the Go client and `pull` write, read, scan, export and resume, on tables whose ranges keep splitting and moving. Some give up, are cancelled or are killed, and then retry.
Meanwhile one table keeps being deleted and created, one grows, one is purged so that its ranges are retired, one has its columns changed, and admins send their earlier changes again. `--crowd` adds enough writers to overload the nodes, and `--wide` makes rows wide.

**Faults of storage nodes** strike the meta leader, the leader of the hottest range, or a node that serves a download. The next fault comes once no range is under-replicated, so the suite never loses two stores at once.
Clients can reach both sides of a partition. For faults of clocks, the suite builds its nodes with an overlay of `time.Now`, so the released binary has no hook.

**Faults of export nodes** last until the cluster has committed, pinned and served a download without those nodes. An export is deleted meanwhile, and they must not serve it when they return.

An interrupt ends the faults, and the run is still settled and checked. A transaction that is never settled fails the run, and answers that may show it are counted as *not judged*.

**The check.** Every call and answer is written to `record.jsonl`. A transaction whose outcome is unknown is retried until it is settled. The check imports nothing of the product. It replays the commits in order,
renders its own files, and compares them with what the clients got. `history.TestEachLieIsCaught` shows that each kind of breach fails it.
