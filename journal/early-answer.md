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
