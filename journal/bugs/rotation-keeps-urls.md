# Rotating a key leaves its exports' URLs valid

**Found by** a model's reading of the manual. It breaks no promise, so nothing was changed.

The released manual promises that rotating a key ends no export, and that a running download goes on by its URL. It lists a URL as a secret of its own, which opens one export, and is taken back by deleting that.
A download with curl has nothing but its URL, so no rule can tell its owner from somebody who has a copy. Ending the URLs at a rotation would thus break every such download.

An old secret gets no new URL once its overlap is over. After a leak, deleting the key or its exports ends the URLs at once, and their leases end them in any case.

**Tests.** `whole.TestARotatedKeyKeepsItsExportsAndItsOldSecretForTheOverlap` and `TestDownloadsOutlastTheRotationOfTheirKey`.
