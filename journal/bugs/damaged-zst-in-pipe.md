# A damaged `.zst` in a pipe stored rows that the backup never had

**Found by** a model-run test of loading.

**How it showed.** Of ten backups with one flipped bit, four left wrong rows in the table before `load` failed. Rows with wrong keys stayed even after the good backup was loaded.

**Cause.** A decompressor gives out a frame's text before it has seen the frame's checksum, and a pipe's rows are written as they come.

**Fix.** A compressed pipe is copied to a temporary file, and is then checked whole like any file.

**What was weighed.** Holding each frame until its checksum has passed would do for `pull`'s files, but gzip and the `zstd` command make one frame of everything.

**Test.** `load.TestALongDamagedFrameInAPipeLoadsNothing`. `TestATruncatedArchiveInAPipeLoadsNothing` used to expect the rows before the cut.

**Cost.** A compressed pipe takes its size in `TMPDIR`, and its load starts only when it has ended.
