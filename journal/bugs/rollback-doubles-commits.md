# After a rollback, the new Go client's repeats applied twice

**Found by** a model-run test of the operator's tools.

**How it showed.** An application ran through the upgrade and the rollback. After some kills, 107,462 acknowledged adds summed to 107,492, and no call had failed.

**Cause.** The client put a date after the idempotency key in a stream's frames, once any node had told it the time. Release 0.2 takes all of that for the key, and each copy has another date. The frames had changed, and the protocol's name had not.

**Fix.** The client asks for `tidemark-stream/2`. An older node refuses that, and gets plain requests, in which the date is a header that it ignores. Nodes still accept version 1.

**Test.** `client.TestNoStreamGoesToANodeThatKnowsNoDates` and `api.TestAClientOfTheSecondReleaseGetsItsStream`.

**Cost.** The new client is slower with old nodes.
