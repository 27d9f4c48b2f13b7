# A snapshot that lacked a table passed for the one that was asked for

**Found by** a model-run test of the new commands against release 0.2's nodes, as in the backup before an upgrade.

**How it showed.** `snapshots create s --tables a,b` exited with 0 although `s` was live with only `a`.

**Cause and wrong guess.** Nodes now refuse such a request, so we removed the command's own check as logic that was written twice. An older node does not refuse it.

**Fix.** The check is back. It costs five lines.

**Test.** `cli.TestASnapshotThatLacksATableIsNoSuccess`.
