# A `.zst` backup that was cut between frames restored a part

**Found by** a model-run test of loading.

**How it showed.** A backup was cut at each of its 12 frames' ends. Eleven times, `load` restored a part of the table and exited with 0. A leftover `FILE.part` is just such a file.

**Cause.** `pull` writes a frame for each MiB so that it can resume, and any run of whole frames is valid zstd.

**Fix.** The file starts with a skippable frame that gives the length of its text, and `load` and `verify` fail if less follows. An empty file named `.zst` or `.gz` is refused too. The backup recipe also keeps each file's SHA-256, which covers plain copies.

**What was tried.** A mark at the end cannot work alone, since a cut file would look like any other program's. One frame for the whole file would make every decompressor notice, but its checksum cannot be resumed with this library.
The first version began with the skippable frame, which broke a test that tells zstd by its first four bytes, as some readers do. So an empty frame comes first, with a window size that no compressor uses, so that a cut just after it is noticed too.
The first reader also hung on a file of one byte, because the library takes a cut within a frame's magic number for a clean end.

**Test.** `zstdfile.TestAFileThatIsCutAnywhereIsRefused`, `load.TestACutOrDamagedBackupLoadsNothing` and `pull.TestAZstdCopyThatIsCutBetweenFramesIsNotWhole`.

**Cost.** A reader that decodes only the first frame now gets nothing, where it got the first MiB, which for a small NDJSON table was all of it. A file is about 30 bytes longer. `verify` decompresses on one core. Backups from earlier releases have no such frame, and only their SHA-256 can show a cut.
