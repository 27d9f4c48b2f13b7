# One failed read of an intact log had a node rebuilt

**Found by** a model-run tester, in 3 of 3 runs.

**How it showed.** One read of the scrubber failed with `EIO`. The node gave up all of its data, and was rebuilt under a new id.

**Cause.** The log's scrub took every error for damage. The store reads again, and checks that the disk takes writes, but its scrub of the manifest dropped the resulting error and so made the same mistake.

**Fix.** Both now read through `coldread.Rereading`, and keep the error. It is damage only if it lasts on a disk that takes writes.

**Cost.** A bad block in the log is reported a second later.

**Test.** `raftlog.TestAScrubTakesAnErrorForDamageOnlyIfItLastsOnADiskThatWorks`.
