# One short partition left a cluster refusing nearly every call

**Found by** a model-run night of downloads, once and behind relays. A model-run test of the core then reproduced the symptoms with shaped links and no relays. That the two have one cause is an inference.

**How it showed.** Three nodes on links of 100 Mbit/s took 18 batches of 400 KB a second, which filled half of each link. The meta leader was cut off for 8 s. For as long as the load went on,
most small calls to another table got "the node has not heard from the meta group lately", and 1 to 7 batches a second committed while the links stayed busy.

**Cause.** Each pair of nodes had one queue of up to 80 MiB, which is 6.7 s at that speed, and the kernel held 2.5 MB more. Catching up filled it. Behind 0.7 s of rows, leaders lost their quorum, and behind 1.5 s
every node's heartbeat came too late. Calls that had timed out stayed in the queue, and each retry and each new leader sent the rows again, so it never emptied.

**Fix.**

- A link has [three lanes](../../internal/system/transport/format.go). Raft's votes, heartbeats and acknowledgements, and calls to the meta leader, wait for one write at most. Large frames go in parts, and share the link with small ones.
- The kernel may hold only 128 KiB that it has not sent, since nothing can overtake that.
- A request whose caller has gone is dropped from the queue, even halfway through.

In the same reproduction every small call was then served, and the batches were back at their rate 20 s after the cut. We did not measure the three parts separately.

**Why not a second connection.** It is less code, but the two would race. A group's large append could overtake its own small one, the follower would refuse it, and all of it would be sent again.
On one connection a heavy frame never passes an earlier ordinary one. For the other direction, a group's small appends stay in the heavy lane until the follower has acknowledged the large one.

**Not done.** Admission still counts transactions and not bytes, so a load above what the links carry makes large transactions time out. It should no longer take the small ones along.
Lanes also cannot help with bytes that a proxy between two nodes has already buffered.

**Tests.** `transport.TestLanesKeepTheirOrderAndUrgentFramesWaitForNothing`, `transport.TestSmallCallsPassLargeOnesAndThoseThatWereGivenUpAreNotSent` and `replica.TestAGroupsAppendsAreHeavyUntilItsLargeOneIsAcknowledged`.

**Cost.** Two kinds of frame, within version 3 of the peer protocol. Each byte is copied once more, and a large frame takes a write for each 128 KiB.
