# Shards misjudged whether a folder had a whole copy

**Found by** a model-run tester, in [the fix that made shards wait](shard-deletes-earlier-copy.md).

**How it showed.** A machine that pulled two of eight shards into its own folder showed the first night for ever. And in a shared folder, a shard with no part deleted the whole copy of a table of one part.

**Cause.** Any parts that were numbered from 0 without a gap were taken for a whole copy. And a shard that waited with no part left no trace, so the last shard wrote a manifest as if the folder were its own.

**The first fix** judged by the manifest and the parts' numbers, and left two cases. Two shards of three that had all of a small table waited for ever once it grew. And a copy of one part, whose manifest named the first shard, was removed by the second. A folder's looks cannot say who writes to it.

**Fix.** Each shard signs in with an empty file, `.TABLE.shard-I-of-N-at-INSTANT`. A whole copy is replaced once every shard that brought it has come again. When all N have come, the manifest names no shard, and the files are removed.
A shard that finds a whole copy which only some others brought cannot tell a shared folder with a failed night from a machine with a new number. It keeps its parts hidden, and fails with both remedies if it had already waited in vain at an earlier instant.

A list in the manifest lost, since shards that end together would overwrite each other's names. Never replacing a whole copy by a part lost, since it stops a job of release 0.4 for good when its table grows.

**What a third tester found.** Failing at the first such wait stopped sound jobs: shards that end together can leave a manifest that names one of them, as release 0.4 always did (17 of 40 folders in four nights). And a shard took itself for late if the manifest was of another table at a later instant, so it stayed hidden for good. Such a manifest is now ignored, and the parts' own names give the instant.
A shard of 0.4 does not show what a newer one has left hidden, so the machines that share a folder must be upgraded together.

**Test.** `e2e.TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome`.

**Cost.** A shard writes one empty file for each table. A folder that release 0.4 filled has no such files, so a whole copy of several parts there is taken to be of all shards.
