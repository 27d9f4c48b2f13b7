# A copy by shards never counted as verified

**Found by** a model-run tester.

**How it showed.** After a change of grant, a partner took the snapshot again with `--shard`, and was still refused its changes.

**Cause.** Only a verified copy counts, and no shard reported one.

**Fix.** The shard that finds the copy whole in its folder reports it. Where shards have folders of their own, none knows that all parts have come, so the refusal stays, and the manual says to take a later snapshot.

**Test.** `e2e.TestTheShardThatCompletesACopyReportsItAsVerified`.
