# A deleted table's stalled range stayed for ever

**Found by** a model-run tester.

**How it showed.** A range stalled at a row that was in a bad block on every replica, and its table was deleted or replaced. The range stayed unavailable, no command reached it, and every node stayed damaged.

**The cause.** A table is purged once its ranges have applied a close. The purge gave up only on ranges whose nodes were gone.

**The fix.** It also gives up on a range that has no leader, if bad blocks have left it no sound voter, or no majority with a saved state. Until a replaced table can be purged, [a recovery reaches it](replaced-range-lost-unreported.md).

**The cost.** Such a range might yet have been mended. It can hold a decision only from a log of release 0.3 or earlier, which is then lost as a lost range's would be.

**The test** is `whole.TestRowsThatNoReplicaCanReadShowInTheStatusAndGoWithTheirTable`.
