# Shards misjudged whether a folder had a whole copy

**Found by** a model-run tester, in [the fix that made shards wait](shard-deletes-earlier-copy.md).

**How it showed.** A machine that pulled two of eight shards into its own folder showed the first night for ever. And in a shared folder, a shard with no part deleted the whole copy of a table of one part.

**Cause.** Any parts that were numbered from 0 without a gap were taken for a whole copy. And a shard that waited with no part left no trace, so the last shard wrote a manifest as if the folder were its own.

**Fix.** A folder has no whole copy if its manifest names a shard and lists parts that are not there. A copy that replaces a whole one gets a manifest that names no shard. A single part is a whole copy too if the manifest names a shard that does not own it.

**Test.** `e2e.TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome`.

**Cost.** A shard looks up each listed part once more.

## What is left

Nothing says which shards will write to a folder, so one that has all of a small copy is ambiguous. If two shards of more have had it all, and the table outgrows them, they wait for the others for ever. They may do so too if the manifest is of another table.
If the manifest names the first shard, and the copy has one part, another shard takes the folder for its own and removes that part. Making it wait lost, since a machine that gets another number would then show an old part for ever.
`e2e.TestAShardKnowsWhichOthersWriteToItsFolder` shows both.
