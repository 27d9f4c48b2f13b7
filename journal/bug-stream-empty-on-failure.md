# Some failures left `pull`'s stream empty

**Found by** a model-run test of the clients.

**How it showed.** With a CA file that had been moved, `pull -o -` exited with 1 and wrote nothing. An empty stream is a valid empty table, so `TRUNCATE; COPY` committed only the first half. The manual admitted the same for usage errors.

**Cause.** The marker was written by the download, and these failures come before it.

**Fix.** Any failure of `pull` before the download now writes the marker, from the one place that sees every error. The command line may be what is wrong, so that place reads `-o`, `--format` and `--zstd` again, and passes over flags that it does not know.

**What is left.** Two cases in the manual cannot be closed from inside a pipe. If the guard is killed together with `pull`, nobody is left to write, and a CSV of one column is valid wherever it is cut.
If `pull` is killed inside a zstd block, the decompressor fails before it reaches the marker, and the program after it sees a clean end. Only writes of up to 4 KiB are atomic, and a block is longer.

**Test.** The streams `unusable` and `misspelt` of `e2e.TestAFailedStreamFailsItsReader`.

**Cost.** None.
