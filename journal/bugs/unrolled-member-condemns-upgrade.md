# One member that missed a rollback condemned all the others at the next upgrade

**Found by** a model-run test of the fix for [leftovers at a second upgrade](leftovers-condemn-second-upgrade.md).

**How it showed.** A cluster was upgraded, and rolled back while one machine was down. It took writes under the earlier release. At the next upgrade every other node marked its data as unfit for good, on the word of that one.

**Cause.** Release 0.3 moves a log's seq up to the time of day, and the earlier ones count syncs. So a mark from release 0.3 is beyond any folder of an earlier format, however much was written to that since.

**Fix.** Such a mark proves only that the two histories differ. The folder waits with its data in place, and logs what to do. A mark from the earlier release still condemns it.

A starting node used to wait while a peer's log was behind its mark, since that peer was about to be condemned. It now goes on without counting that peer, so one folder in doubt cannot stop a restart.

**Test.** `TestUpgradeBesideANodeThatMissedARollbackKeepsWhatWasWrittenSince`.

**Cost.** One node's backup from before the upgrade is not rebuilt by itself when it is restored into the upgraded cluster. The operator empties its folder.
