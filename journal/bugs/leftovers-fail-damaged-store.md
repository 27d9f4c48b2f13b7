# A damaged store failed while it looked for leftovers

**Found by** a test of reclaiming, which failed about once in twenty runs.

**How it showed.** A store that was known to be damaged, and should have gone on voting, failed at its start.

**Cause.** The search for deleted records that are still in files took a footer that could not be read for a failure of the store.

**Fix.** A damaged store passes over a bad block there, since it is about to be rebuilt. The test then passed 144 times under load.

**Test.** `store.TestADamagedStoreOutlastsReclaimingABadBlock`.

**Cost.** None.
