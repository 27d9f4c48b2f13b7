# Some failures left `pull`'s stream empty

**Found by** a model-run test of the clients.

**How it showed.** With a CA file that had been moved, `pull -o -` exited with 1 and wrote nothing. An empty stream is a valid empty table, so `TRUNCATE; COPY` committed only the first half. The manual admitted the same for usage errors.

**Cause.** The marker was written by the download, and these failures come before it.

**Fix.** Any failure of `pull` before the download now writes the marker, from the one place that sees every error. The command line may be what is wrong, so that place reads `-o`, `--format` and `--zstd` again, and passes over flags that it does not know.

**What is left.** If the guard is killed together with `pull`, nobody is left to write. [The stream is then cut where most readers fail](killed-zstd-stream.md), but not all.

**Test.** The streams `unusable` and `misspelt` of `e2e.TestAFailedStreamFailsItsReader`.

**Cost.** None.
