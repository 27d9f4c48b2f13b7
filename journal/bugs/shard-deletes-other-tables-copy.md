# A shard removed a copy that the manifest did not list

**Found by** a model-run tester.

**How it showed.** Two tables were pulled into one folder by separate commands. On the second night, the first shard to come removed the only part of the small one.

**Cause.** A single part counted as whole only if the manifest said so, and the manifest listed only the other table. What it said of its shards was also applied to tables that it did not list.

**Fix.** A copy counts as whole unless its parts' numbers or the manifest show that it is not, and a manifest speaks only for the tables that it lists.

**Test.** `e2e.TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome`.

**Cost.** If release 0.4 left a single unlisted part in a folder that the first shard has to itself, the shard stays hidden for a night, and then fails and asks for the folder to be emptied.
