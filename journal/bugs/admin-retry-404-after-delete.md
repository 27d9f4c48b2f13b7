# Retries got 404 once their table had been deleted

**Found by** a model-run tester.

**How it showed.** The retry of an export, a batch, a change of columns or a load's start got 404, which says that nothing was changed, though the batch's other exports were live.

**Cause.** The node looked the table up by itself, before or after it asked the meta group for the repeat's outcome.

**Fix.** It is that of [no-op-change-forgotten](no-op-change-forgotten.md) and [folder-pull-stuck-on-old-lease](folder-pull-stuck-on-old-lease.md), which give the costs.

**Tests.** `TestAnAdminsRetryGetsItsFirstAnswerEvenIfThatChangedNothing` and `TestARetriedPostGivesTheSameExportsWhateverItsKeyMayAskForNow`.
