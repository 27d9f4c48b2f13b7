# The guard of `--exec` killed a script that had a here-document

**Found by** a model-run tester. It came with [the guard](filter-loses-marker.md), and release 0.4 does not have it. It ended when [the guard was deleted](../exec.md).

**How it showed.** `pull` was killed while `dash` ran `psql -f /dev/fd/3 3<<EOF || alert`. The script's own shell got SIGKILL, so neither the alert nor its `EXIT` trap ran, and its lock stayed. No rows were wrong.

**Cause.** `dash` makes a pipe of a here-document, and keeps it open while the program runs. The guard held that pipe, and killed all of its readers.

**Fix.** An unnamed pipe that has no writer when the guard finds it is not held. The tester's script holds in both of its modes, and did in one run each with here-documents of 11 and 99 KB.

**Test.** The case "a script with a here-document can clean up" of `e2e.TestAFailedPullFailsTheReaderBehindAnyFilter`, which failed before.

**Cost.** If a filter dies before the guard has seen its pipe, a reader that is slow to drain the pipe is no longer killed. A quick one never was.

## What release 0.5 had left

`dash` also keeps the pipe of `psql < fifo || alert` open, and was killed with `psql`.
Sparing the shell was weighed and not built. It has the same descriptors as the one in `{ cat >copy; commit; } < fifo`, which would then go on and commit a part.
