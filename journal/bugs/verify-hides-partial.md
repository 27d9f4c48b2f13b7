# `verify --json` did not say that a backup is partial

**Found by** a model-run tester.

**How it showed.** `verify DIR/partial --json` printed the same as for a whole backup, although the manual promises `"partial": true`. The plain output did say so.

**Cause.** `verify` prints a verdict of its own, and not the backup's summary.

**Fix.** The verdict has the field too. It costs nothing.

**Test.** `cli.TestVerifySaysInJSONThatABackupIsPartial`, which failed before.
