# A cluster was lost with most of its meta group's disks, though one replica was whole

**Found by** a model's reading of the code.

**How it showed.** Two disks of three are lost. The third node has the catalog and every row, and answers 503 for good.

**The cause.** `ranges recover` was the meta leader's work, so nothing could recover the meta group.

**The fix.** `tidemark ranges recover --secret-file FILE` founds a new meta group, whose only member is the node with the best whole replica. Every member must be running or have been given up.
That node applies its log in memory, and replaces its replica in one atomic step, under a replica id of a later era. The other members hear of it by their heartbeats, and then admit no node that was given up. It needs no cluster version, since no upgrade could finish.

The replica may lack any number of entries, so it is not simply believed.

| It may have missed | What is done |
|---|---|
| Timestamps, ids of tables, keys and nodes, and versions of the catalog and the map | Each leaps from the highest that any node shows: by 65,536 windows, tables or keys, 1,000 nodes, and 2^32 versions. |
| Changes of keys, grants, tables, schedules and members | The latest catalog that any running node has cached takes its place. The plan lists every key that will work, and the operator agrees to a hash of those. |
| A table's creation, load, change of columns or deletion, where no cache has it | The table's replicas show it. Rows that may be an unfinished load are kept under a new name. Keys without a replica become a lost range. |
| The end of an export or a snapshot | All end. |
| Verdicts | Every attempt that is prepared somewhere is listed as in doubt. The [trail](recovery-tears.md) counts as incomplete from then back. |

| Option | Against |
|---|---|
| Let `give-up` do it, as for a pair | The survivor of a pair has every entry. One of three may not, and a command that loses nothing must not bring a deleted key back unasked. |
| Disable every key | Each application would need a new one after a recovery that, nearly always, has lost no change of a key. And the operator needs one to recover the tables. |
| Refuse unless the replica can be shown to be current | It never can be. |

**What the model found.** `recovery.TestNoLagLetsARecoveredMetaGroupContradictANode` runs the real machine through every list of up to four changes, and recovers it 17,783 times with the replica, the tables and a cache each lagging.
The first draft took a table for deleted if a running member had no replica of it, which is also so if that member was down when the table was created. The model has no elections and no messages. Those are left to the tests of whole nodes.

**What no rule can know.** C is down. In one history A and B delete a key, and in the other they do not. Both are then lost, and C starts on the same disk. A cluster of three must take that deletion with one node down, so C can only ask.

**What is left.** The results of admins' requests that only the lost entries had are gone, so a late retry [is refused](meta-recovery-first-sent.md). An expulsion that only they had, and that no running node has cached, is forgotten.
Nodes that were given up while they were only cut off, and that are a majority of the old group, go on serving whoever reaches them.

**The tests** of whole nodes are `whole.TestTheMetaGroupIsRecoveredFromAMinority`, `whole.TestARecoveredMetaGroupTakesInWhatOnlyOtherNodesHaveHeard` and `e2e.TestAClusterThatHasLostTwoOfThreeDisksIsRecoveredFromTheThird`.
