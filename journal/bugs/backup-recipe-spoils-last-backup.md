# A failed run of the backup recipe spoilt the last good backup

**Found by** a model-run test of the operator's tools.

**How it showed.** A cluster was lost, and the next night's job ran the recipe. Every command failed, but the shell had already emptied the good backup's definitions and hashes, so it no longer restored.
A second run under the same name did that too, and exited with 0. With an empty definition, the restore recipe deleted the table before it failed.

**Cause.** Every run wrote the same file names through the shell's `>`, and went on after a failure.

**Fix.** Each backup has a folder of its own, which gets its name once it is whole and synced. The script stops at the first failure and keeps the snapshot, so the next run goes on with the same instant.
The restore creates the table from its definition before it deletes anything, which also makes one recipe serve whether or not the table exists.

**Test.** `e2e.TestTheReleasedScriptsStillBackUpAndRestore` runs the recipes, which [commands](../backups.md) have since replaced.

**Cost.** Operators have to copy the recipes again, and to delete old folders.
