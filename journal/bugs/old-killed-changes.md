# A run of 0.4 that was killed between its renames is not completed

**Found by** a model-run tester.

**How it showed.** Release 0.4 was killed in `--base FILE -o FILE --changes` after it had placed the changes, and before the copy. After the upgrade, the job applied and removed them. The next changes missed a row that had changed back.

**Cause.** That release saved no plan, so only the changes themselves show how far it had come. Without them, its working files look like those of a run whose changes nobody has seen.

**Fix.** The two cases need not be told apart. The base and the finished part file are both there, so the next run tells the same changes again and puts the copy in place, even if the export has ended. Applying changes twice gives the same rows.

**Test.** `pull.TestARunThatLeftChangesAndNoPlanIsCompleted`.
