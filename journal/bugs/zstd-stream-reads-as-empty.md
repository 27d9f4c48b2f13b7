# A zstd stream read as an empty table in some readers

**Found by** a model-run test of the clients, as a fault of [an earlier fix](killed-zstd-stream.md).

**How it showed.** Python's `read_to_iter` had read all of release 0.2's `pull -o - --zstd`. Now it gave no bytes and no error.

**Cause.** The stream had been given a file's head, which starts with an empty frame, and such readers stop after one frame.

**Fix.** The text is the first frame again. Its header is still written before the export exists, and the frame that names the table comes last, where `load` also looks for it.

**Test.** `pull.TestAWholeStream` and `load.TestABackupDoesNotMixWithLaterRowsUnasked`.

**Cost.** None. A file has many frames, and [keeps its head](cut-zst-backup-loads.md).
