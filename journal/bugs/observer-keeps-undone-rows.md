# An export node kept rows that a rollback had undone

**Found by** a model-run test of the operator's tools.

**How it showed.** The storage nodes were put back from copies, and took more writes than were undone. An export node was then started as it was. Its observers went on with the undone rows, so every export mismatched there, and was scanned again on the storage nodes. The totals kept any wrong byte from being sent.

**Cause.** A voter accepts an observer whose last index and term match its log, but a restored cluster uses the same terms again.

**Fix.** An export node drops all of its observers when it finds that a storage node has forgotten a run. It checks every storage node for that as it starts (`node/rollback.go`).

**Test.** `TestObserversKeepNoRowsThatARollbackHasUndone`.

**Cost.** Every observer is seeded again after a rollback. If the export node has no mark of the undone run, as when that lasted under two seconds, only the totals guard its rows.
