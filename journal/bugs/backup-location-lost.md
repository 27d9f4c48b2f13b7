# A continuous backup went on after its location had been emptied

**Found by** a model-run tester, who deleted a prefix under a running backup, as a person who starts over or a lifecycle rule would.

**How it showed.** The command went on reporting instants as covered, and the cluster showed it as up to date, though nothing could be restored.
If a new backup had begun there, the old writer added its own entries to that journal. The new writer then stopped as if it had been taken over, its last instant could not be restored without `--at`, and rows lay in the clear among encrypted files.

**Cause.** A writer read its location only as it began. After that it relied on the next entry's name being free, which it also is in an empty location.

**Fix.** Before a round stores any file, and again before its entry, the writer reads the manifest and its last entry. Unless both are as it left them, it exits with 1. That costs four small reads a round.
Trying again for ever lost, since a supervisor that starts the command again gets a new backup in an empty location.

**Tests.** `backups.TestABackupStopsOnceItsLocationHasLostIt` and `backups.TestAWriterLeavesAloneTheBackupThatHasReplacedItsOwn`.

**What is left.** Only `verify` notices the loss of any other file. A writer that is paused just after a check can still add files or one entry to a backup that replaces its own during the pause. `verify` and `restore` refuse that entry.
