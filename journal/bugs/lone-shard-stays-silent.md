# A shard with a folder of its own succeeded every night, and showed nothing new

**Found by** a model-run tester, who compared the expectations of a test before and after [`--own-folder`](one-whole-copy.md#a-shared-folders-first-night). One case had gone from a failure to a success.

**How it showed.** A job that follows release 0.5's manual gives each shard a folder, and has no `--own-folder`. In a new folder it exited with 0 every night, and never showed a part.
It was worse if the table had once fitted in one part. That copy was whole, so it stayed in view, with a manifest, and `verify` passed on it for good.

**Cause.** The files with which shards signed in had been deleted with the inference that they served. But they had also let a shard notice that it had waited in vain. And a whole copy's manifest no longer named the one shard that had brought it.

**Fix.** A shard that stays hidden leaves an empty file, and the next copy that is shown removes those. They decide only the exit code, and never what readers see.

| The shard stays hidden, and | Exit code |
|---|--:|
| The copy in view was brought by it alone. | 1 |
| Nothing shows another shard, and it has waited at an earlier instant. | 1 |
| Others use the folder, and it has waited at two earlier instants. | 1 |
| Otherwise | 0 |

Its parts stay staged in every case, so the other shards, or a run with the flag, complete the copy. One lost night is allowed where others are known, since shards may run in turn under `set -e`.

**What is left.** The first night in a new folder exits with 0, and so does every night of a job that makes a new folder each time. It cannot be told from the first shard of a shared folder, which must succeed.
It prints the flag's name and writes no `manifest.json`, so `verify` fails. A shared folder that loses its very first night fails once without need, and so may one whose shards ended together on a table of one part that then grows.

**That exit code could still mislead a reader.** The table's folder was there and empty. DuckDB and polars refuse that, but pyarrow's `read_table` and `dataset` gave a table of no rows, so `pull && load` loaded nothing and succeeded.
A first pull without shards left the same folder while it ran, or if it failed. Now **a table's folder has the barrier until it has a copy,** which the rule for exchanges already required of any other folder that is not one whole copy.
A run raises it before it stages its parts, so whichever run completes the copy removes it. Not making the folder would have missed those that users make, such as mount points. `TestAFoldersFirstShardShowsReadersNoPartOfATable` requires it.

**Test.** `TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome`. Two cases have their earlier expectation of a failure back, two more now expect one, and three are new.

**Cost.** One empty file for each shard that waits.
