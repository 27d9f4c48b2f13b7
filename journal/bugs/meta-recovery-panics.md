# A stale catalog crashed the recovery of the meta group

**Found by** a model-run tester, in 3 runs of 3 on five nodes, and in 2 of 2 with a hung export node.

**How it showed.** A node was stopped while a scheduled snapshot was live. The snapshot ran out, and its table was deleted and purged. Most of the meta group's disks were then lost.
The operator started the stopped node, as the manual says, and ran `ranges recover`. The founder died of a nil pointer, and every table stayed down. A nightly `load --replace` purges a table too, so no deletion was needed.

**Cause.** A recovery records the end of each snapshot that some node's catalog has, unless it is on record, and a scheduled snapshot that lapses leaves no record. The names of its tables were looked up in the latest catalog, which no longer had them.
The model of recoveries had no instants, and no catalog older than the founder's replica.

**Fix.** A snapshot's tables are named by the catalog in which it was live. Skipping the tables that are gone would have done too, but the names say who may be told why the snapshot ended.
The plan is also made on a copy of the machine, so a panic in it is now that command's error. The founder may know what no disk does, and must outlive a bad plan.

**Test.** `recovery.TestACatalogOfAnyAgeLetsTheMetaGroupBeRecovered` tries every list of four steps that begin or end snapshots, exports and tables, with an older or a newer catalog beside the replica.
Without the fix it fails after `night, lapse, delete, purge`. It found no other crash. Its first draft purged tables that were still pinned, which the leader never does.
