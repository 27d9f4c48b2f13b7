# A killed zstd stream failed only its decompressor

**Found by** a model-run test of the clients.

**How it showed.** `pull -o - --zstd` was killed while it waited for its reader. `zstd -d` failed, but the program after it saw a clean end, and could take the text for a whole table.

**Cause.** The kill cut a long write, and so a block. The decompressor took the guard's marker for the rest of that block, and never passed it on. A kill before the export existed did the same, since the marker's blocks then stood outside any frame.
A plain stream was cut at any byte too, so the row that it held back did not help when the guard died as well.

**Fix.** A pipe on Linux takes a write of up to 4 KiB whole or not at all. Every write is now that short, is whole zstd blocks, and ends after the first byte of a row. The first six bytes, which open a frame, are written before the export is asked for.
Of 40 streams that were killed at random, the marker had reached the text's reader in 13. Now it did in all.

**A wrong guess.** A block had seemed too long for an atomic write. But the blocks of one frame share its window, so short ones compress nearly as well.

**What was weighed.** A guard that relays the stream, and passes on only whole blocks, would keep long blocks. It would have to be a second copy of the program, report the reader's and the disk's errors back, and would be no help when both are killed.

**What is left, and why.** `pull --exec` has since been [added for this](../exec.md). If the guard is killed too, only the cut can fail the reader. Every prefix of an unquoted CSV of one column is a valid table, as is an empty stream, and the interface fixes the bytes. A process that is killed as it starts has written nothing either, and no program can act before it runs. A row that is longer than a write has to be cut inside. On macOS only 512 bytes are sure to be atomic.

**Test.** `pull.TestAStreamThatIsKilledAfterAnyWriteFailsTheReaderOfItsText`, and the zstd streams of `e2e.TestAFailedStreamFailsItsReader`.
The first test passed at first with writes of any length, since its pieces were shorter than 4 KiB. They are now ten times as long.

The first version put the file's head into the stream too, which [emptied it for some readers](zstd-stream-reads-as-empty.md).

**Cost.** For a million rows on two cores, a zstd stream was 3% longer as CSV and 9% as NDJSON, and took 2.9 s in place of 1.9 s. A plain one took up to a quarter longer. Files are written as before.
