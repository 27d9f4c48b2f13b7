# Above 7 million rows, `--create` missed repeated keys

**Found by** a model-run test of loading. It was a known limit.

**How it showed.** One repeat among 15 million unsorted rows passed with a note, and its row replaced the earlier one.

**Cause.** When the keys' hashes outgrew memory, the check kept a sample of them.

**Fix.** If the hashes do not fit and the keys are not sorted, the file is read once more. Each key's 128-bit hash and row number go to one of several temporary files, by the hash, and each of those is then sorted in memory. A pipe cannot be read again, so it stops at that point.

**What was weighed.** One pass for each share of the hashes needs no disk, but 430 passes for 3 billion rows. With 64 bits, one such load in five would find a repeat that is none.

**Test.** `load.TestRepeatsInMoreKeysThanFit`, which used to accept the note.

**Cost.** Such a load takes one more pass, and 24 bytes a row in `TMPDIR`.
