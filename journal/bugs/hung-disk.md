# A node whose disk hung stayed up

**Found by** a model-run test of the operator's tools, which froze one node's file system.

**How it showed.** The node stayed `up` in `status`, was never rebuilt, and was given new replicas. Small downloads took 12 s.

**Cause.** A node is up while its heartbeats arrive, and a heartbeat touches no disk but for `statfs`, which a frozen file system answers. The node gave its leaderships away, and nothing else knew.

**Fix.** Once a write to the log has had no answer for 5 s, the node sends no heartbeats until it has one, and logs why. All that is done for a stopped node then follows, with no new state in the meta group:
it counts as down, refuses users, is no piece's home, and is rebuilt after `--dead-after`. A full disk answers at once, so it does not count.

**Test.** `replica.TestADiskHangsOnlyIfItDoesNotAnswer`. In one run with four real nodes, one of them on a frozen ext4, that node was down after 7 s, two downloads then took 0.8 and 0.3 s, and its replicas were rebuilt 13 s later, with `--dead-after 15s`.

**Cost.** If every node's disk stalls together, as a shared volume can, reads stop after about 9 s, where they used to go on from memory.

**What remains.** A node notices only when it next writes to its log, and downloads may be slow for the 7 s until it is down. After SIGTERM the node closed its port, but the process ended only when
the file system was thawed. The kernel does not end a thread that waits for such a disk.
