# `chmod -R` made a folder pass for a copy

**Found by** a model-run test of the operator's tools.

**How it showed.** `chmod -R go-rwx` ran on one node's folder, and changed no mode. Later another node died, and the first rebooted. It waited for the dead one for ever, and everything answered 503.

**Cause.** A copy waits for every member. The sign of a copy was the change time of one file, which `chmod`, `chown`, `setfacl` and `restorecon` also set.

**Fix.** `identity.json` names the inode, and the time of birth, of the file that it was saved in. Each save makes a new file. The old sign is still read, once, in a folder of an earlier format.
An operator can also answer for a real copy, with a file `data/copy-is-current`, since a moved cluster with one dead node had no way to start.

**What was weighed.** The inode and birth time of the old `birthmark` file would have been simpler. But `cp -a` over an existing folder keeps both, so a restore in place would have gone unnoticed, where the change time caught it.
An identity that is put back names an earlier file, however it is copied. It is saved at each start and stop, and once a minute.

**Test.** In `folder`: `TestAChangeOfModeMakesNoCopy`, `TestAnIdentityThatIsPutBackInPlaceIsACopy` and `TestTheBirthmarkOfAnEarlierFormatStillCounts`. End to end: `TestAnOperatorCanAnswerForACopyWhileANodeIsDead`.

**Cost.** Two syncs a minute. On a file system that keeps no time of birth only the inode's number counts, and a copy may happen to get the same one.
