# A copy of each range on an export node

## The problem

An export node that is only a cache still has a storage node scan each piece, once for each instant and format. If it held its own copy
of the rows and their history, a night would cost the storage nodes only the pin. The price is a fourth copy and a stream of log entries
at all hours. That stream must cost little, and nothing on a storage node may ever wait for it.

## The options

The plan was a lasting Raft learner, as TiFlash has. Reading the code for what that would touch gave a long list, and a second design had none of it.
Only the second was built, so this table is reasoning, not measurement.

| | A Raft learner | An observer, which fetches committed entries |
|---|---|---|
| Work on the leader | Raft builds a message for it at each proposal and each commit, on the one goroutine that all commits pass through. Batching only saves the packets. | One read of the log for each batch, on another goroutine. |
| Sleep, log truncation, `under_replicated`, repair, the ring, routing, hints, the count of full disks | Each walks a range's replicas, and must learn to skip this one. A missed case makes something wait for an export node. | None sees it. It is one separate field of the descriptor. |
| Work on the export node | Writes and syncs each entry in a log, and then applies it. | Applies it. There is no log. |
| An export node with an old disk | Has broken its acknowledgements, so it must be rebuilt. | Has promised nothing. It is only behind. |
| A full export node | Needs a change of members for each range that it drops. | Deletes the range by itself. |
| When its link to the leader is cut | Stands still. | Asks another voter. |

We chose the observer. The name is ZooKeeper's, whose observers also get only committed entries; *learner* already meant a voter that is catching up.

## How it works, and why

| Decision | Reason |
|---|---|
| The export node asks each leader's node every 100 ms, for all of its ranges in one call; every 400 ms after an answer with no news. | The voter keeps no state for it. A sleeping range answers from its applied index, and stays asleep. |
| A scan that finds the pin missing has the observer fetch at once, and waits for that. | A pin is ready only after the leader has applied it, so one round trip is enough. Pushing pins would need a second path. |
| No hints. | They would add the replaced rows to the bytes, and make the leader keep them, to save reads on a node with no live traffic. An export node used 0.18 of a core for 5,000 row writes a second without them. |
| The range's descriptor names the observer's node. | A split copies it, so both halves stay where they are. A hash of the key would move a half at most splits. A function of the voters would move observers whenever a storage node failed. |
| It is changed by a change of members that removes nobody. | That path already raises the generation, refuses a change that has been overtaken, and tells the range map. |
| Neighbouring ranges go to the export nodes in turn, and a node may have an eighth more than another. | Partners read in key order, so every node has work. The slack keeps most splits from moving anything. |
| A storage node sends one seed at a time, at the pace of repairs, and none while it sends or receives a repair. | Redundancy matters more than a copy that has a fallback. |
| An observer that no voter's log reaches is deleted, and then seeded like a new one. | It needs no second path, and no room for two copies. |

A move is not seamless: the old observer goes at once. Voters used to render that range until the new one was seeded, and now [a second observer](second-observer.md) does.

## What went wrong

The first version went on applying when the disk was full. The store would then have blocked with the replica's lock held, and so would every scan of it,
where it should fall back on a voter. This was found by reading. Observers now stand still before the disk is that full.

## Figures on one machine

At `762868b` and `0108926`: five storage and two export nodes on a 32-core guest that other jobs kept busy; 2 million rows, 10,000 reads and 10,000 row writes a second.

| What | Result | Method |
|---|---|---|
| Storage nodes' CPU for answering observers | 0.3% of their samples, without the write to the socket | `perf`, 8 s |
| Storage nodes' CPU, with observers and without | 1% more, where the samples vary by 15% | Five pairs of 10 s, with the export nodes running and paused |
| Writes to peers' sockets; bytes | No more; 19% more | The same; two pairs for the bytes |
| Bytes that storage nodes rendered for 40 partners at 20 instants | 0 | `bench --start mixed` |
| Worst lag in that night | 138 ms | `tidemark_observer_lag_milliseconds`, 45 samples |
| The same, with each export node held to one core, which it saturated | 595 ms | 140 samples |
| Worst lag in a bulk load of 290,000 rows a second | 1.1 s | 20 samples |
| A load of 9.6 million rows from 12 clients into 4 + 2 nodes on eight cores | No observer fell behind the log; 73 ranges took 13 seeds | One run |
| An export node killed for 5 s, or paused for 6 s, in a night | Caught up within 3 s, with no seed | |
| An emptied export node had its 17 ranges again | In about 6 s, under load | |

With those three faults and a storage node killed in one staggered night, all 40 copies equalled the replay and every transaction committed.
