# A splinter that had been told so served its old rows again

**Found by** a model-run test of the fix for [splinters](splinter-still-believed.md).

**How it showed.** An old copy of the first node answered 503 once the sound nodes had met it. Ten seconds after they had gone down, or had removed its id and restarted, it served old rows and acknowledged writes again.

**Cause.** An objection lapsed unless it was repeated, so that stopping the witness would end it. That suits the witness of a fork, which repeats it for as long as it runs. The witnesses of a splinter have lost nothing, and soon stop calling.

**Fix.** A splinter's objection never lapses. The node saves it in its identity as a *doubt*, as does a starting node that hears such a witness. A folder in doubt does not start until the operator creates `copy-is-current`.

**Test.** `TestAForkThatWasToldSoServesAgainOnlyOnAnOperatorsWord`.

**Cost.** If a cluster is rolled back on purpose to before it doubled, and an added node meets it, emptying that node is no longer enough. Each node that was told needs `copy-is-current` and a restart.
