# Snapshots for a slow node hold up one that writes wait for

**Found by** a model-run test of the core. **It is open.**

**How it shows.** Two nodes of four had been away for longer than the log holds. One returned on a link of 1 MB/s, the other on a fast one, and a third node was then killed.
Ranges with no replica on the slow node took no writes for 40 to over 100 s. Nothing was lost. Without the slow link, the pause was 0.1 s.

**Cause.** A node sends three snapshots at a time, from one queue for all addressees, and the slow node's take all three.

**What is left to try.** No fix has been tried. One addressee could be kept from the last slot, or a snapshot that a majority needs could skip the queue, as old entries do.

**Test.** `replica.TestASnapshotThatWritesWaitForDoesNotWaitForOthers` is expected to fail.
