# Observers adopt effects

## The problem

In [the settlement night on machines](where-the-time-goes.md#the-settlement-night-on-machines), following the live writes took 32 to 65% of the export nodes' CPU, and the build delivered less than release 0.5.
An observer applied every command as a voter does, with a colder cache and without hints. That was 1.0 to 1.3 cores for 26,700 row writes a second, or about 45 µs for each.

| Part of applying, in the three export nodes' profiles of two nights | Share |
|---|--:|
| Reading the old row | 49% |
| Replacing it: measuring both rows, history, the patch | 19% |
| Decoding and checking the command | 10% |
| Locks, receipts and the rest | 22% |

The dumps of goroutines showed a second cause. The bound on observers that apply at once was for each source, so 40 to 96 did on four cores. They queued for the locks of Pebble's block cache, and the scans for partners queued with them.

**The floor** is what it takes to put a key and a patch into the store, at about 2 µs, and to flush and compact them, at 1 to 3. An `add` needs about 60 bytes on the wire, or the whole new row where a standing copy's log wants it.

## The options

Only the last was built. The others' figures follow from the profile above.

| Option | µs left of 45 | Against |
|---|--:|---|
| One observer | 45, for half as many writes | Voters scan for a lost export node. |
| [Hints](old-rows.md) for observers | 24 | The leader must send the rows that its own cache had, too. |
| Applying a backlog in key order | Over 40 | A second's writes to a range fall in different blocks: 130 writes, and 12,000 blocks. |
| Applying commands blind, with each write's result attached | About 15 | It still decodes and locks, and a lock needs its row if the next result is missing. |
| Effects in the log | 5 | The leader would have to evaluate before it proposes, and the log would triple. |
| **Effects of stretches of commands, beside the log** | 5 | The rows cross the network whole, and a voter keeps them for a while. |

## The design

A voter that observers ask records a *stretch*: what about a second of transactions' commands wrote, and the range's state after them. An observer that has applied just the entries before a stretch *adopts* it, and is then as if it had applied those too.

- **Effects only save work.** The observer fetches every entry as before, every 100 ms, and holds those whose stretch is open. If no effects come within 3 s, or its source fails, or its node stops, it applies them.
  So nothing is logged or stored, old logs replay as they did, and either side may be of an earlier release. It can change between the two ways at any stretch's end.
- **A stretch names its last entry's index and term,** and is taken only if the observer has that entry. The two logs then agree, whichever voter sent it.
- **Only transactions are recorded.** A pin, a split, a change of columns or members, or an entry of 64 KiB ends the stretch, and the observer applies it. None of those is frequent, and a load's traffic would double.
- **The recorder stands between the range and its store.** A write that it does not expect spoils the stretch, so a new kind of write can cost time but cannot be missed. The state goes whole, but for the unchanged segments, pins and buckets.
- **A hot row is sent once.** A range arms no pin below its writes, so no instant can see a replaced version that is later than the last pin to be armed.
- **A row comes whole, with the script of its patch.** The buffer, the row cache and a standing copy's log need the row, and the database gets only the patch.
- **The check of an export is as real as before.** Its totals come from the voter's write path, and its bytes from a scan of the observer's store, where each patch must fit its base's checksum.
- **A scan that lacks its pin has the voter end the stretch at once.** The voter only tries the replica's lock for that, so no answer waits for a command.

A voter keeps its stretches for two minutes, and 64 MiB at most, so that an export node that restarts catches up from them.

Observers also take turns for the whole node: twice as many as its cores, or half as many while partners wait. One that a scan waits for needs no turn. The node stops fetching for the others while 16 MiB wait for turns.

## What it gains

These are three alternating runs on an idle machine of 32 cores, with the files in memory. Each export node had 1 GiB for 2.7 GB of rows. Both builds have the turns. Every copy was right.

    tidemark bench --dev 6 --export-nodes 3 --zones 3 --settlement --rows 10000000 --ranges 100 --partners 1 --slices 0 --wan=false \
        --drop-every 0 --writes 30000 --reads 2000 --warmup 5s --baseline 35s --after 1s --slowest-baseline 5s --node-procs 3 \
        --export-procs 3 --memory-limit 1GiB --seed 5602 --storage-cpus 0-17 --export-cpus 18-26 --load-cpus 27-30 --partner-cpus 31

| Before the night | Commands (`ee8829c1`) | Effects (`54698989`) |
|---|---|---|
| The export nodes' cores, with all else that they do | 1.87, 1.74, 1.69 | **0.41, 0.41, 0.43** |
| µs for each row write that is observed | 31, 29, 28 | **6.8, 6.8, 7.2** |
| The storage nodes' cores | 11.5, 11.2, 10.8 | 11.3, 11.1, 11.4 |
| Write p99, ms | 30, 23, 22 | 24, 23, 26 |

Those runs are too short for compactions to become steady, and those cost the same either way. The next are single runs on crowded cores, with one export node of 512 MiB and 4,000 writes a second. At that rate, about half of the second column is what the node does anyway.

| µs of the whole process for a row write | Commands | Effects |
|---|--:|--:|
| Rows of 400 bytes, with standing copies | 50 | 14 |
| Of which applying or adopting | 39 | 2 |
| Rows of 1,667 bytes | 54 | 17 |

**A voter pays for each stretch,** so a range with few writes gains least. `go test ./internal/storage/ranges -run - -bench Effects` has no cold read, and leaves out the database.

| Writes in a stretch | Applying, µs for each | What recording adds | Adopting | Bytes |
|--:|--:|--:|--:|--:|
| 1 | 10.7 | 11.4 | 8.3 | 1,091 |
| 10 | 10.0 | 3.1 | 2.5 | 484 |
| 100 | 9.4 | 1.8 | 1.5 | 398 |

Only the leader pays that, once for both observers, beside about 370 µs that a row write costs the storage nodes in all. Production's ranges take 5 to 7 writes a second.
In a small night with a zone killed, the surviving export nodes adopted 98 to 99% of their entries. The turns were not measured alone.

## Two observers stay the default

At 7 µs, following takes 0.19 of a core on each of three export nodes in the settlement night on machines, and 0.18 on each of production's 24. One observer would save half of that, which is 2% of a node of four cores.
So no rule by the number or size of the nodes is needed. What a second observer still costs is disk, and building its standing copies. We ran no night on machines with one.

## What went, and what went wrong

- **Observers no longer [put off their work](passing-the-night.md#observers-make-way-for-partners) for 20 s.** That could now gain a twentieth of four cores, and it delayed the release of history. It is last in `54698989`.
- **An export node that stopped lost the entries that it was holding.** `whole.TestAnExportNodeShowsThatTheDisksWentBack` found that: its folder may be the last to have those writes. It now applies them before its last checkpoint. Entries that were put off had the same gap.
- **The first form of the turns had no bound on memory.** A fetch no longer waited for its observers to be applied, so a node that was far behind would have fetched all that it lacked. This was found by reading.

## What is left

- **A node that returns still applies much of what it missed.** It goes back to its last flush, and the voters have dropped their oldest stretches by then. With nodes of 512 MiB and 30 s away, it adopted under a fifth of those entries.
  By arithmetic, 64 MiB last about 45 s in the settlement night on machines. Sending only patches would make that three times as long, but the buffer and the standing copies would have to do without rows.
  On machines, such a node [did not catch up](bugs/export-node-never-catches-up.md) until its questions were ordered.
- **Followers apply commands.** One that held a second of entries would be that much slower to take over, and hints already spare it the old rows. Applying is a fifth of a storage node's CPU here, leaders included.

## The tests

- `ranges.TestEffectsLeaveAnObserverAsItsCommandsWouldAfterEveryShortLog` and `ranges.TestEffectsLeaveAnObserverAsItsCommandsWouldAfterRandomLogs` compare the state, every record and what followers were told, at each stretch's end.
- `observer.TestAnObserverTakesEachEntryOnceWhateverEffectsItIsOffered` tries every order of six steps among thirteen, with lost stretches, other voters and a forked log.
- `whole.TestObserversAdoptEffectsThroughFaultsAndServeEveryInstant` runs whole nodes. Its first form failed on one seed of four, since it counted the other clients' pins among the entries that should be adopted.
  Two more forms failed, on ranges that had just split off and are recorded only once their observers have asked, and on pins that resting clients were still finishing.
  It now requires that nine tenths of its own writes be adopted, where it asked for four fifths of all entries.

The first two kinds failed as they should when we merged a row's writes across a pin, ignored the end of an epoch, kept a stale settled layer, or left out the check of the term.
