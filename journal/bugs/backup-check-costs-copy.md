# A short outage of the bucket could cost a continuous backup a whole copy

**Found by** a model that read [an earlier fix](backup-location-lost.md), and then by a test.

**How it showed.** A round stored its files, failed to read the manifest for about 10 s, deleted the files, and began again. A first copy can take hours, and no instant is covered until it is done.

**Cause.** That fix checks the location just before the round's entry. The parts before it and the entry after it each outlast an outage, but the check did not.

**Fix.** The check is tried again for as long as the bucket is unavailable, as the entry is.

**Test.** `backups.TestInABucket/a_late_outage`, which counted two copies before the fix.
