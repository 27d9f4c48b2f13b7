# Legal tables cut off every node but the meta leader

**Found by** a model-run test with the largest legal inputs.

**How it showed.** After about 146 tables of 1,600 columns with long names, two of three nodes answered 503 to everything, also after a restart. No log said why.

**Cause.** A briefing held the whole catalog, and the transport refused a reply of over 64 MiB. Nothing limited the tables, the keys, or a key's list of tables.

**Fix.** A large catalog goes to the nodes [in parts](catalog-slow-link.md), so no size is fatal, and a cluster that is past the limit already works again. Since every node holds the catalog, it also has limits:
32 MiB for the definitions of tables, keys and schedules, and 16 MiB for the lists of tables in pins and snapshots. The leader counts the creations that are still on their way, so a rush cannot pass the first.
The two are apart so that a catalog that is full of tables can still be exported.

**What was weighed.** The first idea was to refuse in the state machine, where the check would be exact. But each start replays the log. A replica would then refuse a table that an older release had made, and its table ids would differ from then on.

**Test.** `control.TestTheCatalogHasALimit` and `control.TestALargeCatalogComesInPagesAndAChangeInOne`.

**Cost.** A limit that did not exist. It has room for about 70 of the widest tables that are legal, or some ten thousand usual ones.
