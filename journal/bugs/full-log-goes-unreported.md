# A disk without inodes was not reported as full

**Found by** a model-run tester.

**How it showed.** Three nodes ran out of inodes. Writes hung and then got 504, and `status` showed nothing wrong.

**Cause.** A node reported a full disk by its free bytes, or while its store waited for room. A log that waits gives the store little to write, and its own wait was not reported.

**Fix.** Either wait counts as a full disk. The same holds for a quota.

**Cost.** One atomic store for each write of the log.

**Tests.** `TestADiskWithoutInodesIsReportedAsFull` and `logwriter.TestALogIsFullForJustAsLongAsItWaitsForRoom`.
