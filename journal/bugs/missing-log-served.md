# A folder without its log file was served

**Found by** two model-run tests, of the core and of the operator's tools.

**How it showed.** A young log is one file, `0000000001.log`, which any cleaner of `*.log` removes. A lone node, or three that had all lost it, started without a word. 200 of 200 acknowledged rows answered 404, and timestamps repeated.
A file that was cut to 4 KiB did the same.

**Cause.** The folder checked that the log's directory existed, and the log began afresh in an empty one. A file that was cut short looked like a torn tail. The peers' marks were in the same files.

**Fix.** There are three checks, and none needs a peer.

- A member's folder without a segment is damaged.
- A segment's file is made longer, and that is synced, before a record is written into the new part. No crash can then leave a file that ends in a record or right after one, so such a file was cut. That is version 2 of the segment.
- `identity.json` records how far the log has come, at each start, each clean stop and once a minute. That catches a log which was replaced by an older one.

Three nodes that all find this out must not all discard their stores, so this fix needs [the check before a copy is given up](../giving-up-a-copy.md).

**What was weighed.** Comparing the store's applied index with the log misses everything since the last flush, which was all 200 rows, and a snapshot that is being installed is rightly ahead of its log.
Giving each file its full length at once would have a young node read 128 MiB of zeros at every start. So the length doubles.

**Test.** `raftlog.TestAFileThatIsCutShortAnywhereIsCorrupt` tries every length. `folder.TestADamagedFolderIsNeverTakenForANewOne` and `TestALoneNodeWithADamagedLogStopsWithItsDataInPlace` cover the rest.
`TestEveryDamagedByteIsNoticed` stops at each segment's seal, because padding follows it.

**Cost.** A new segment takes about seven more syncs in its 64 MiB, and a recycled one takes at most one. The first start after an upgrade seals the old segment.

Records that a disk overwrote with zeros, in a file that kept its length, were [a bug of their own](zeroed-log-tail.md).
