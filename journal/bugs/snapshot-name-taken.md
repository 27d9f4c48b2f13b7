# Asking for a snapshot's name with other tables gave the old instant

**Found by** a model-run test of a night's exports. It was a known issue before that.

**How it showed.** A request for a snapshot of `a` and `b` got 200, and an older snapshot of `a` alone.

**Cause.** The name alone was taken to show a repeat.

**Fix.** Other tables get 409. A repeat with the same id gets the first answer, 201. Two neighbours were closed with it.
A snapshot named `nightly@` and a future time could be made before that schedule existed, and would then stand in for that night, so such a schedule is refused while the snapshot lives. Refusing the snapshot instead would have refused honest names such as `backup@` and the present time.
And a partner could tell from 400 or 410, against 404, that another table's snapshot existed. It gets the same 404 for all.

**Test.** `meta.TestASnapshotsNameDoesNotStandForOtherTables`, `meta.TestAScheduleDoesNotAdoptASnapshotWithAFutureName` and `meta.TestAPartnerCannotTellThatAnotherTablesSnapshotExists`.

**Snapshots with no record of their tables.** At first these still answered 410 to every partner: those of an earlier release, and those of a deleted schedule that were ended early. A schedule that took over a name also lent its tables to its predecessor's snapshots.
A partner is now told only of what is known to have one of its tables, and the tables are recorded when a snapshot ends, whoever took it. A flag in the leader's commands turns that on, so that older logs replay as they did. `meta.TestOnlyItsOwnPartnersCanTellThatASnapshotExisted` shows it.

**Cost.** For a snapshot that ended before the upgrade, its own partners get 404 where they got 410. Nothing says whose it was.
