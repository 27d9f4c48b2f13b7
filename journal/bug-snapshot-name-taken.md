# Asking for a snapshot's name with other tables gave the old instant

**Found by** a model-run test of a night's exports. It was a known issue before that.

**How it showed.** A request for a snapshot of `a` and `b` got 200, and an older snapshot of `a` alone.

**Cause.** The name alone was taken to show a repeat.

**Fix.** Other tables get 409. A repeat with the same id gets the first answer, 201. Two neighbours were closed with it.
A snapshot named `nightly@` and a future time could be made before that schedule existed, and would then stand in for that night, so such a schedule is refused while the snapshot lives. Refusing the snapshot instead would have refused honest names such as `backup@` and the present time.
And a partner could tell from 400 or 410, against 404, that another table's snapshot existed. It gets the same 404 for all.

**Test.** `meta.TestASnapshotsNameDoesNotStandForOtherTables`, `meta.TestAScheduleDoesNotAdoptASnapshotWithAFutureName` and `meta.TestAPartnerCannotTellThatAnotherTablesSnapshotExists`.

**What is left.** A snapshot whose tables are not on record still answers 410 once it has ended. That is one from an earlier release, or one of a deleted schedule that was ended early.

**Cost.** None.
