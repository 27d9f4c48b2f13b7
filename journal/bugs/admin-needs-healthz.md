# An admin's change failed behind a proxy that answers `/healthz` itself

**Found by** a model-run test of the clients.

**How it showed.** `snapshots create` gave up behind such an nginx, where release 0.2's had worked.

**Cause.** The client dates each change, and read the cluster's time from `/healthz`.

**Fix.** It reads the time from a call under `/v1`, and so does the manual's `api` function.

**What failed.** The first choice was the list of schedules, which release 0.1 lacks. The test of the upgrade caught that, and it is now the list of keys.

**Test.** `client.TestAnAdminsChangePassesAProxyThatAnswersHealthChecksItself`.

**Cost.** None.
