# The record of changes stopped sound jobs

**Found by** a model-run tester.

**How it showed.** After one run by root with umask 077, the job's own user could not read `.FILE.changes`, and all its pulls failed.

**Cause.** The file inherited its access, and [its record](copy-taken-for-changes.md) did not.

**Fix.** The record gets the file's owner and permissions. Ignoring a record that cannot be read lost, since it may say that the changes cannot be told again.

**Test.** `pull.TestTheRecordOfChangesHasTheirPermissions`.

## Two more jobs

A base that was a hard link of `-o` was taken to be gone, so the changes had to be removed before the next run. Comparing names beforehand would be unsafe where the copy is overwritten in place, or mounted twice. So the record is written as before, and is eased afterwards if the base has turned out to be another file. A kill in between errs on the safe side. `pull.TestChangesFromAHardLinkOfTheCopyMayBeReplaced` shows it.

An empty file in a folder that its user may not write could never receive changes, since it might be a copy with no rows, and could not be removed. Such a file, or an empty mount point, is now filled, unless a label or a manifest says that it is a copy. `e2e.TestChangesFillAnEmptyFileThatTheirUserMayNotRemove` shows it.
