# One full disk brought down its neighbours

## The problem

In the first night with a 100 GB table (`56fc634`, 16 storage nodes), one node's disk filled. That should have cost only time. Within three minutes
its neighbours were losing their quorums, one had been killed for using 5.2 GB of memory, and read p99 was over 5 s on every node.

A profile of a neighbour showed its Raft goroutine reading the log for `maybeSendAppend`. The full node had handed its leaderships over, so each new leader was probing
for the end of its log. It answered heartbeats, but could sync no probe. Raft repeats a probe at every answer to a heartbeat, with up to 1 MiB of entries.
With about 50 such ranges on a neighbour and ten heartbeats a second, that is up to 500 MB/s, read and sent again and again. Answers that had queued were each served in the
same round, which we take to be where the memory went. The tests of full disks had missed it, since their ranges never had a megabyte of entries waiting.

## The options

| Option | Verdict |
|---|---|
| A follower whose disk has stalled answers no heartbeats. | If two disks stall at once, the leader loses its lease, and reads stop although they need no disk write. |
| Lower the size of all appends. | It slows catching up, and only divides the flood. |
| Give Raft no entries for a probe. | Raft pauses only after a probe with entries, so the next proposal would send the megabyte. |
| **Read at most 4 KiB for an append that a heartbeat's answer sets off, and send a larger probe empty.** | Chosen. A follower that is merely behind acknowledges the short append, and gets the rest in full. |

A probe now has at most 4 KiB, where it had up to 1 MiB. `TestAFollowerThatSyncsNothingIsNotFlooded` fails without the change.
The price is one more round trip for a follower whose first missing entry is large.

[Freeing files](freeing-files.md) says why the disk filled.
