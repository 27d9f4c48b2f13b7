# A run of 0.4 that was killed between its renames is not completed

**Found by** a model-run tester. It is open, and no fix was tried.

**How it showed.** Release 0.4 was killed in `--base FILE -o FILE --changes` after it had placed the changes, and before the copy. After the upgrade, the job applied and removed them. The next changes missed a row that had changed back.

**Cause.** That release saved no plan, so only the changes themselves show how far it had come. Without them, its working files look like those of a run whose changes nobody has seen.

**Test.** `pull.TestARunThatLeftChangesAndNoPlanIsCompleted` is marked as expected to fail. A job that succeeds once before the upgrade is not affected.
