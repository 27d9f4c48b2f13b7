# `pull` emptied a copy whose group it could not keep

**Found by** a model-run tester.

**How it showed.** A job's account owned its copy, but was not in the file's group. A kill or a full disk then left a short file in place of the copy.

**Cause.** Any failure to give the new file the old one's owner led to truncating the old one and copying into it.

**Fix.** The file is renamed whenever the system allows that. An owner or a group that cannot be kept gets its rights by an access control list, and the new group gets only what everyone has. Keeping the mode alone would have opened the file to another group.

A mount point cannot be renamed over at all. Refusing it would break containers that mount one file. So that overwrite first reserves room, begins the file with a marker until the rest is there, and is a step of [a plan](../publishing.md) that the next run completes. A kill during it still leaves the whole copy only in `FILE.part`.

**Test.** `e2e.TestACopyWhoseOwnerOrGroupCannotBeKeptIsStillReplacedInOneStep` and `pull.TestAFileIsNotOverwrittenWithoutRoom`.

**Cost.** Another user's file now belongs to whoever pulled last. `TestPullTreatsItsTargetAsCpWould` had asserted the opposite for an open folder.
