# A load builds files, and its ranges begin with them

## The problem

Every loaded row went through a transaction. So each of its four copies logged it, looked for an older version, rendered it for the totals, cached it, flushed it and compacted it, and the client parsed it twice.
That took 172 CPU seconds for each GB of NDJSON, or 240 core-hours for 5 TB, where PostgreSQL takes 10 for one copy. Those transactions also counted as live traffic, so no governor held them back.

The work that cannot be avoided is to parse a row, total it and compress it once, which is about 8 s/GB, and to send and write half a GB four times, which is about 4.

## Options

Only the last was built. The others fell to an argument or to the model, so they have no figures.

| Option | Against |
|---|---|
| Put the files in the Raft log | All replication would come free. But entries of many megabytes in the shared log hold up live writes, every byte is written twice, and small entries make too many files. |
| Log only a file's name, and send the file beside the log | Replay, salvage, recovery and observers all assume that an entry is whole, and each would need a case for a missing file. |
| Install the replicas, and then let the meta group pick the first attempt | A losing attempt's replicas run, overlap the winner's, and could take writes from a node with an old map. |
| Stage the files, decide, and then install | Staged files must outlast a power cut, so they need a second durable store with its own cleanup. |
| **Enter the range first, under an id that follows from its rows, and then copy the files** | A range is in the map for a while before any node has it, so status and repair must leave it out. |

The chosen one is how a new table's first range has always begun, but with rows. The meta group keeps nothing for a part beyond its entry in the range map.
A retry on another node makes the same id, and so may fill in the replicas that are missing. Other rows make another id, and are refused.
A part is stored once its range has had a leader, which takes a quorum of replicas by [the usual rule](confirmed-replicas.md). All rows have one timestamp, which is issued when the load begins.

Clients state each part's span, so the check that the ranges have every key also finds a part that was never sent. That is what lets several machines share a load, and resume it.

**Parts come in batches.** One request for each part would have been simpler, but nginx takes 1 MiB by default, and a slow link would never finish 128 MiB within a node's time limit.
So a part's builder keeps it between requests, and any other node passes them on.

**The rows are NDJSON.** Stored rows from the client would need a checker beside the decoder, which trusts its bytes, and would make that encoding public. We first expected to need them for speed.
It turned out better to have the nodes parse, and to spare the client, since there are more nodes than clients.

**The client sorts.** Nodes could sort their own parts, but a client would have to keep every part open at once, and could not send one again without reading the whole input.
The price is room in `TMPDIR`, which a load did not need before. A compressed file pays it even if it is sorted, since its parts cannot be read side by side.

Hidden tables no longer take transactions, reads or splits, and so an abandoned one is purged without being closed.

## The model

`ingest.TestThePartsOfALoadAreSafeAndEachRuleIsNeeded` was written before the code. It has one span, two uploads with different rows, three members, copies that arrive at any later time or never, restarts, snapshots, and one disk that goes back.
It takes Raft as given, and calls the product's quorum rule. Its 2,328 states break no invariant, and each of these flaws gives a counterexample.

| Flaw | What goes wrong |
|---|---|
| The id does not depend on the rows, or copies are sent before the range is entered | Replicas of one span begin with different rows. |
| The table is published once its ranges are entered, or once one node has each | One crash or one old disk loses the part. |
| A node makes a new table's first replica by itself, as it does for other tables | A node that missed the load joins with no rows, and could lead. |
| A replica keeps the record with which it began, as those of other tables do | After a bad block, it replays its log from no rows. |
| A late copy replaces a replica | An acknowledged write is lost. |
| Replicas are deleted only at the moment when their load ends | A late copy stays for ever. |

The third and fourth are what the existing code would have done if left alone. `rigs/whole/ingest_test.go` runs real nodes through kills, pauses, power cuts, old disks, full disks and storms. Its three random stories passed 30 seeds each.

**A mistake.** `load` at first began its load only once the rows were sorted, so that it needed no lease until then. But a load takes only the changes of columns that come after it has begun.
A model-run trial dropped a column and added it again during the sorting, and the dropped values came back. The load now begins first, and one that must begin again does so in the first one's place.

**Another mistake.** A part's files are for a moment on the builder's disk alone, and Pebble reads none of their rows as it takes them. In a model-run review, one flipped bit there gave all four copies the same bad block.
The builder now hashes each file as it writes it, and withholds the end of one that reads back otherwise, so the client sends that part again. The client's sorted runs had no check either, and each row there now has a checksum.

## What it gives up

- A range that has never had a leader is not repaired. If two of its nodes are lost between its entry and its election, that load cannot finish, and must be run again.
- A node that restarts while a part is being copied begins that part's replica unconfirmed, though [not those of later parts](bugs/load-second-fault.md). If a second node of such a range goes down before the election, the part waits for that node, or for `nodes vouch`.
- A lone voter that loses a loaded range's saved state to a bad block cannot replay it from the log, and needs `ranges recover`.
- Loaded rows are not in the row cache until a first read has it filled.

## Figures

Three storage nodes, one export node and the client shared eight cores of an AMD EPYC that ran nothing else. Each file has 1 GB, and the two builds took turns.
That machine was slower than the one that gave 172. Nothing was tuned to the orders. The method is `scripts/time-load`, on the bench's tables.

| CPU seconds a GB, and MB/s, in three runs | CPU | Of that, the client | MB/s |
|---|--:|--:|--:|
| `3d4643c`, the ledger at 256 bytes | 193, 233, 267 | 24 to 28 | 28 to 39 |
| `2d1cc2d`, the same | 22.4, 22.6, 26.4 | 3.4 to 3.8 | 229 to 260 |
| The orders | 22.4, 22.4, 24.2 | 3.2 to 3.5 | 255 to 280 |
| The ledger with `--create` | 28.9, 29.5, 32.9 | 11 to 13 | 186 to 209 |
| The ledger, shuffled | 29.4, 31.7, 36.8 | 11 to 14 | 126 to 154 |

The target was 20 against 172, or 8.6 times less. A sorted file takes 10.3 times less, one with `--create` 7.9 and a shuffled one 7.4, each against the sorted file before. CSV took 39 in one run on a busy machine, where NDJSON took 18, because the client converts it twice.

Each step by itself, in alternating runs on 500 MB, on a busy machine whose speed changed between the series:

| CPU seconds a GB | First | Second | Third |
|---|--:|--:|--:|
| Parts, in place of transactions (137 in one run) | 36.3 | 24.4 | 24.4 |
| A quick reader for usual JSON, before the library's decoder | 27.2 | 20.2 | 18.6 |
| The client only skims a file that looks like a sorted export | 21.5 | 14.7 | 22.8 |
| Integers and ASCII strings are encoded in one pass | 19.8 | 15.0 | |
| Larger writes, and copies without chunked encoding | 19.3 | 14.2 | |

The last two gains are within the noise. Skimming took the client from 5.7 to 3.0 even in the third series. With `--create`, the quick reader, skipping values with a familiar outline, and keeping rising keys in a list together took the client from 48 to 19.
What is left is flat: parsing, the totals, Snappy and the kernel's copying each take a tenth to a quarter.

A load of 100 rows took 46 and 35 ms before, and 47 and 41 ms after. One of 10 MB went from 1.03 s to 0.14 s.

**More nodes.** Each node had one core of its own and a folder in memory, since all would otherwise share one disk. The client had eight cores, and the file was sorted.

| MB/s in three runs, by storage and export nodes | 3 + 1 | 6 + 2 | 12 + 4 |
|---|--:|--:|--:|
| `7bbeee3`, 2 GB | 214, 299, 188 | 362, 466, 275 | 402, 445, 301 |

That build asked nodes at random for a builder, and each dealt parts out in its own turn, so of 26 parts some of the sixteen built three and others none. A client now asks one node, which gave each of them one or two, but this series has not been run again.
Sorting one run while the last is written, which that build also added, gained nothing that showed beside the noise: 107 to 166 MB/s, against 103 to 177.

**Live traffic.** Another table took 2,800 reads and 550 transactions a second, on Zipf keys, while 500 MB were loaded. The four nodes had six cores. These are single runs, in milliseconds, before and during the load.

| | The load took | Read p50 | Read p99 | Write p50 | Write p99 |
|---|--:|--:|--:|--:|--:|
| Transactions, `2d55d9d` | 13.4 s | 0.21, 1.07 | 0.56, 24 | 1.1, 13 | 2.3, 75 |
| Parts | 5.4 s | 0.16, 0.17 | 0.40, 0.66 | 0.9, 1.0 | 11, 2.2 |

**A wait that we did not expect.** One part in 26 waited 0.7 s for its election. Its first request for a vote had come while a peer was still taking the files, just before such early requests were dropped. They are now kept while the range is arriving.

## The rules at cluster version 6

The rows of a [load](../docs/http.md#loads) pass through no log. One node parses each part, totals it, and writes the store's files. The meta group then enters the part's range in the map, under an id that follows from its rows,
and its replicas and its observers begin with those files. So a retry on any node makes the same replicas, and a node that misses the files is sent a Raft snapshot.
The hidden table can take its name once its ranges have every key, and each has had a leader.

## Rates in brief

Sorted NDJSON is the fastest input. With four nodes and the client on eight AMD EPYC cores, it loads at 260 MB/s, or 205 with `--create`, and shuffled rows at 150. [An earlier section](#figures) has the method, and how that grows with the nodes.
