# A recovered meta group took a later catalog without what goes with it

**Found by** a model-run tester, as three bugs with one cause. No release has this recovery.

**How it showed.** The surviving replica is stale, and an export node has cached a later catalog.

- A column had been dropped and added again. `restore --replace` of an older backup then gave a partner the dropped values, unasked.
- Exports and snapshots that the plan said would end gave 404 in place of 410, and a snapshot's name could serve newer rows.
- A table that had been created again refused writes for as long as the survivor had been down.

**Cause.** Drops and endings are records beside the catalog, and the time is part of the machine's state. All three stayed the stale replica's.

**Fix.** They are worked out from the catalogs. Each drop in a table's list of changes that the replica lacked is recorded. Where a table has come or gone unseen, nothing lists its drops, so every earlier backup must ask before it fills that table's nullable columns.
Every export and snapshot in any catalog is recorded as ended. The time is the latest that any node was told, or that any table shows.

**Tests.** `recovery.TestARecoveredMetaGroupKnowsTheDropsAndTimesThatItsReplicaMissed` and `recovery.TestARecoveredMetaGroupEndsWhatOnlyACacheHas`.

**Cost.** After such a recovery, a restore can ask for `--revive-columns` where no column was dropped.
