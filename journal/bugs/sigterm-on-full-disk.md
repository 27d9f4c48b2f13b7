# A node that started on a full disk said nothing, and ignored SIGTERM

**Found by** a model-run test of the operator's tools.

**How it showed.** A node was started on a disk that another file had filled. Its log was empty, and it was still running 30 s after SIGTERM, in 3 of 3 runs.

**Cause.** Opening the store writes a manifest. That write waited for room in a loop that logged nothing, on the goroutine that would have noticed the signal.

**Fix.** The wait logs that the disk is full. The whole start runs beside the wait for a signal, and is left behind 2 s after one. That covers the other places where a start can wait for the disk, such as the log's first append.

**What was weighed.** A context in the wait would make Pebble's write to its manifest fail, which Pebble treats as fatal, so the exit would have been 1. Leaving the start behind is as safe as a kill.

**Test.** `TestANodeThatWaitsForRoomSaysSoAndStops`, which needs the right to mount a small disk.

**Cost.** None.
