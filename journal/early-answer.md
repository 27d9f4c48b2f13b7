# A leader answers once both followers have synced

## The problem

Two followers are a majority, but etcd's Raft hands out a committed entry only once the leader's own log has it. So a disk that stalls held up every write of the ranges that its node led.
A model-run tester stalled one disk of six for 500 ms every 5 s, which never marks a node as slow, and write p99 stayed at 394 to 479 ms, from under 92.

## The rule

**A leader applies its own committed commands from memory, whether or not its log has them yet.** What commits is unchanged, so no quorum is: the leader's own acknowledgement still comes only after its sync.

- Structural commands, changes of members and a term's first entry wait for the log, and so does whatever follows them. So a leader is never confirmed by an entry that it lacks.
- A node goes at most 32 MiB ahead of its log, and not at all while that is full.
- The store may then be flushed ahead of the log. After a crash that is the state in which a snapshot leaves a replica, and the log is reset to it in the same way.
- An observer is given only what the log has.

`quorum`'s model lets a leader sync after its followers, or crash first and be [succeeded](succession.md) with its confirmation, beside one old disk. It has 381,499 states for three voters, and 1,716,546 with a demotion. None breaks an invariant, and one does if a leader counts itself before it has synced.

| Option | Against |
|---|---|
| Tell Raft that the entries are stable | It would then read them from a log that lacks them. |
| Keep the store from getting ahead, by waiting for the log before a save | A replica would hold its mutex for the whole stall, and the stall would be back. |

## What it gains

Five nodes had twelve clients, which each wrote a row every 40 ms. One node, which led five or six of 24 ranges, had its syncs held for 500 ms of every 5 s, for 19 s. The two builds ran side by side, three times, on four cores.

| | Without | With |
|---|---|---|
| Write p99, ms | 156, 22, 85 | 11, 16, 12 |
| The slowest write, ms | 502, 500, 500 | 18, 25, 21 |
| Writes over 200 ms | 44, 31, 39 | 0, 0, 0 |

On sound disks it gained little that three runs could show: the median of a ledger's transaction on six nodes was 3.4, 2.9 and 3.5 ms without it, and 2.8, 3.2 and 2.8 with it.
A stall still delays a write while one follower is down or slow too.
