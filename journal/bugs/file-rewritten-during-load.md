# A file that was emptied during a load loaded in part, with exit 0

**Found by** a model-run test of loading.

**How it showed.** A CSV with a byte-order mark was truncated after its check. About 30,000 of 600,000 rows loaded, the last with a cut value, and `load` succeeded.

**Cause.** Only a plain file's second reading was compared with its first. Looking for the same mistake showed another: any file that was cut during the first reading simply ended early.

**Fix.** Every second reading is compared with the first, chunk by chunk, before a chunk is converted. After the check, the file's size and time of modification must be what they were when it was opened.

**Test.** `load.TestAFileThatChangesDuringALoadFailsIt`.

**Cost.** A file that is still being appended to is refused, where its start used to load.
