# A lone node took synced records that became zeros for a torn tail

**Found by** the model that wrote the fix for [a missing log](missing-log-served.md), as what that fix left open.

**How it showed.** A cluster of one node acknowledged a write and was killed, and the end of its log was overwritten with zeros. It started without the write.

**Cause.** Only a later record, a peer, or `identity.json` could say that a record had been synced. The last is saved once a minute, and a lone node has no peer.

**Fix.** After a sync that has a write of a range with one voter, the node syncs the log's seq to a second file, `log/reached`, and only then acts on the write. A log that ends sooner is corrupt, so the node stops with its data in place.
The file has two slots in different blocks, which take turns. A crash can spoil one of them, so if both are spoiled, that is damage too. An operator who accepts the loss deletes the file.

**What was weighed.**

| Design | Why not |
|---|---|
| Write the second file without a sync | It would pass the test, in which only the process dies, and be lost in the power cut that the test stands for. |
| Sync both files at the same time | The second could then be ahead of the log after an honest crash. |
| Keep the seq in the segment's header | Whatever takes one file back in time takes its header too. |
| Do it on every node | A write that another voter has is safe, and that voter remembers the seq. |

**Test.** `TestALoneNodeNoticesThatItsLastRecordsAreZeros`, and `reached_test.go` in `raftlog`.

**Cost.** A cluster of one or two nodes syncs twice for each batch of writes. On a busy virtual disk an append took 1.8 ms in place of 0.9. Larger clusters pay nothing.

**Its limit.** A disk that takes both files back to the same moment has lied about its syncs. It then holds exactly what an earlier power cut would have left, so no lone node can notice.
