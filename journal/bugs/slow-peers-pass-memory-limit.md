# Messages for slow peers took a small node past its memory limit

**Found by** reading the code, and then shown on real nodes.

**How it showed.** Five nodes had `--memory-limit 512MiB`, and two of them shared a link of 20 Mbit/s. Transactions of 1.8 MB flooded the ranges, of 500, that had a majority without those two.
The largest node peaked at 441, 456, 472, 516 and 555 MiB in five runs, and at 410 MiB without the slow link.

**Cause.** Raft bounds what one range has on its way to a follower, but a node leads hundreds. Only the peer's send queue bounded the sum, at 72 MiB whatever the limit. The two queues were up to 120 MB of a live heap of 270.

**Fix.** A lane drops further one-way messages while it holds twice what the node's leaders take on at once, which is 16 MiB at the least limit. Raft sends the entries again. A message of any size still enters a lane that is under that.
Calls and replies keep their room, since admission bounds them, and a reply that is lost leaves its caller in doubt.

**Test.** `transport.TestASmallNodeKeepsFewMessagesForASlowPeer`. In four runs of the case above the queues held about 40 MB, and the largest node peaked at 440 to 463 MiB.

**Cost.** A node with under about 2.3 GiB drops entries for a lagging follower sooner. With both followers behind 300 Mbit/s, it committed as much as before: 193 transactions of 1.8 MB against 195, and 29 of 14 MB against 28.
