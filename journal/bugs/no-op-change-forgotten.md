# An admin's change that had found nothing to do was applied when it was retried

**Found by** a model-run tester.

**How it showed.** Two runs of a migration dropped a column, and both got 200. The column was added again and written. The second run's retry then dropped it, with its values.
In the same way a retry undid the narrowing of a key, brought back a deleted table or schedule, and deleted a later table after it had got 404.

**Cause.** The meta group recorded an outcome only if the catalog had changed. Answers that the leader finds without a command, such as that a snapshot exists already, were never recorded.
The answer to a change of columns was not recorded either: its retry described the table as it was by then, or got 404.

**Fix.** From cluster version 5, [every outcome of a request with an id is logged](../first-outcomes.md#admins-changes) before it is given.

**Cost.** A refused request with an id leaves a small record for good, and may take one more Raft round. The record of a change of columns holds the table's definition. A request that was refused needs a new id once its cause is mended.

**Tests.** `TestAnAdminsRetryGetsItsFirstAnswerEvenIfThatChangedNothing`, `TestARefusalOfAChangeThatHasOnlyATagIsNotRemembered` and `meta.TestARefusalOfTheDateIsNoOutcome`.

A later check found two more answers that differed. A split is made by its node, which now looks for its outcome first and logs it afterwards. A repeat of a snapshot's creation left out tables that had been deleted since, and now lists those that it asked for.
