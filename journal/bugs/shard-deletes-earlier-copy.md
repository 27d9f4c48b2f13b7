# The first shard deleted last night's copy

**Found by** a model-run tester.

**How it showed.** Two shards shared a folder. The first finished, the second failed, and the folder had half of one night and nothing of the other.

**Cause.** Each shard removed all earlier parts, and whatever others had staged of any other instant, without looking whether the rest had come.

**Fix.** A shard leaves its parts hidden while the folder has a whole copy, or another shard's later instant. Whichever finds all parts there carries out [one plan](../publishing.md) for all of them. A shard clears away only older staged parts.

Always waiting would never end in a folder that one shard has to itself. Waiting for just the shards that wrote last night fails when a machine gets another number. No shard has two parts in a row, so the parts' numbers tell the cases apart, and for a copy of one part the manifest does.

**Test.** `e2e.TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome` and `TestAPullThatIsKilledAtAnyStepLeavesOneWholeCopyAndIsCompletedWithNoCluster`.

**Cost.** The folder holds both nights until the last shard ends. That shard checks only the length of the others' parts, which each had hashed before naming them.
