# An encrypted backup had its tables' checksums in the clear

**Found by** a model-run tester, who read the journal of an encrypted backup.

**How it showed.** A round added the row `{"id":62,"z":"4711"}`, and the table's checksum in the journal rose by 3217368890, which is that line's CRC-32.
So whoever could read the bucket learnt 32 bits of any row that was alone in its round or its table. That is enough to find a PIN or an amount. The plan and the receipts of an unfinished backup of one instant had checksums too.

**Cause.** The checksum was stored with the sizes, and taken for one.

**Fix.** An entry's checksums are encrypted together, since only a restore reads them. That adds about 2.3 kB to an entry for a post-quantum recipient. A plan has none.
The receipt of a table's only part keeps just the difference between its checksum and the export's, which is zero unless the part is wrong.
Leaving the checksums out lost, because a restore proves by them that a copy and its changes make the table.

**Test.** `backups.TestAnEncryptedBackupHidesChecksums`.

**What is left.** Until a backup of one instant finishes, the receipts of a table of several parts have a checksum for each, which covers megabytes of rows. Shards must add those up without a private key.
Counts of rows and bytes stay in the clear, as the manual says.
