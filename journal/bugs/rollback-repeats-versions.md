# After a rollback, a stale version matched a new write

**Found by** a model-run test of the operator's tools.

**How it showed.** After an upgrade, a client read a row's version. The cluster was rolled back by the manual, and another client's write to that row got the same version. The first client's `if_version` then passed, and overwrote it.

**Cause.** Both runs went on from the ceiling in the copies of the folders. [Restores](versions-restart-after-restore.md) had been mended, but not folders that are put back.

**Fix.** Each new meta leader first passes over a random number of timestamps, up to 2^30. So release 0.3's run shares no sequence with any other run from the same copies, whichever release makes that. A stale version matches a given row about once in 10^9 tries.
A jump only at the upgrade would have left out copies that are made later.

**Test.** `TestAFolderThatIsPutBackRepeatsNoVersion`.

**Cost.** A failover uses three windows of timestamps on average, and not one. About 10 million failovers fit below 2^53. Versions from the two runs differ, but have no order.
