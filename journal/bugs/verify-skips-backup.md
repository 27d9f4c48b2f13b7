# `verify` passed a damaged backup that shared its location with a sync

**Found by** a model-run tester, who gave both commands one prefix.

**How it showed.** `verify` checked the copy that `sync` had made, and exited with 0 without a look at the backup, even with `--identity`.

**Cause.** It took a location to be of one kind, and tried a sync's first.

**Fix.** It checks both, and prints a verdict for each.

**Test.** `backups.TestVerifyChecksABackupThatSharesItsLocationWithACopy`.
