# Long runs of the fault suite, and checks by hand

[The promises](../docs/promises.md) gives the method and the current recovery times. This page says which builds those times came from,
and records the runs and checks that are too long, or need too many machines, to be tests.

## Runs of the suite and the simulation

Every promise held in each run of this table.

| Build | Run | Size |
|---|---|---|
| `db3183f`, `72fab82`, `732b254` | Three runs on separate machines with `--url ... --seed 7`, before export nodes existed. They gave the times for separate machines. | 429,000 operations |
| `1cf139b` | `--duration 0 --every-role --seed 11`, with no export nodes. It gave the times for faults of storage nodes. | |
| Not recorded | `--duration 0 --every-role --seed 13 --rate 300`. It gave the times for faults of export nodes. | 26 faults, 279,000 operations |
| Not recorded | Faults of storage nodes with two export nodes present, on seeds 11 and 12 | 69 faults, 567,000 operations |
| `0cd99cf` | Three runs of `--duration 0 --rate 300` side by side on a busy 32-core machine: seeds 8101 and 8102 with export nodes, and 8103 without. No transaction was left in doubt. The longest write took 10 s, while two nodes were cut off from three. | 113 faults, 1.4 million operations |
| `0108926` | The simulation's first 1,000 seeds | 4 minutes on 4 busy cores |

A machine that is short of CPU breaks `--wait-limit` without any fault in the product. With nine times as many runnable threads as cores, writes took up to 6 s beside a suspended export node.

## Checks by hand

These were done on one busy machine, after export nodes had been added and before `56fc634`.

| What was tried | Result |
|---|---|
| Five nodes of the first release were killed under the suite's load and a `load`, with four instants half downloaded, and started with the new build | Every promise held. Curl, a resume token and the `pull` of either release went on to the same bytes. So did fresh downloads after more writes, splits and a second kill. |
| `pull --base` of a million rows, of which 5%, 48% or all had changed | The same file, from 5.6%, 51% and 100.3% of a whole copy's bytes on the wire |
| Twelve downloads from one node on one core, beside live reads | New exports whose leases were too short for their share got 429, and those with long leases were admitted. The downloads were not followed to their end. |
| The suite with `--export-disk-bytes` of 6 MB, through kills, a pause and an emptied disk | Every promise held, and no cache exceeded 5 MB. History stayed too small to end an instant. |

A second recorder and checker, which share no code with the suite, tried what the suite lacks while nodes were killed, paused or given empty and old disks.
They ran against the first release, `1dd3f3f`.

| What was tried | Result |
|---|---|
| Patches by plain HTTP with no fallback, killed `pull`s, tables and keys that are deleted, adds at the limits of `int64` and `decimal`, and 400 readers of one key whose leader is paused | No breach in 620,000 commits, 1,374 exports and 45 faults, on 8 cores |
| 600 writers of hot keys, with five nodes and the clients on two cores | No breach, but a transaction took up to 32 s |
| The same on one core | **Some clients gave up after 90 s.** Reads and exports then differed from a replay that lacked their transactions. That this is the only cause was shown for one record from two cores, and not for these. |
| Disks of 30 MiB/s whose cached pages were dropped every few seconds | All 100 copies and 106,000 reads were right |
| 660 exports that ended, for all four reasons and up to 200 at once | Every node gave each one's 410 and reason, also after all were killed |
| Cache files flipped, zeroed, cut short, removed or overwritten with one another, 7,054 times | All 158 of curl's files and 398 of `pull`'s were right |
