# A probe tied a client to a stranger

**Found by** a model-run tester.

**How it showed.** One of a client's URLs led to another cluster, which came up first. Every call then got 401, even once its own cluster was back.

**Cause.** A client keeps to the cluster that first serves it, and took any answer but 401 for service. Every cluster answers `/healthz`.

**Fix.** Only an answer that needed the key or a signed URL, and was not refused, chooses the cluster.

**Tests.** `client.TestAClusterThatRefusesAClientsKeyDoesNotBecomeItsOwn`.
