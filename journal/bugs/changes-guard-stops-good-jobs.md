# The record of changes stopped sound jobs

**Found by** a model-run tester.

**How it showed.** After one run by root with umask 077, the job's own user could not read `.FILE.changes`, and all its pulls failed.

**Cause.** The file inherited its access, and [its record](copy-taken-for-changes.md) did not.

**Fix.** The record gets the file's owner and permissions. Ignoring a record that cannot be read lost, since it may say that the changes cannot be told again.

**Test.** `pull.TestTheRecordOfChangesHasTheirPermissions`.

## What is left

A base that is a hard link of `-o` is taken to be gone, so the changes must be removed before the next run. Comparing names would be unsafe where the copy is overwritten in place, or mounted twice. `pull.TestChangesFromAHardLinkOfTheCopyMayBeReplaced` shows it.
An empty file in a folder that its user may not write can never receive changes, since it may be a copy with no rows, and cannot be removed. No fix was tried for either.
