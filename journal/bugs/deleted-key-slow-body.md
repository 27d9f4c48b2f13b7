# A deleted key acted through a request whose body came late

**Found by** a model-run stress test.

**How it showed.** A caller sent the headers of `POST /v1/keys`, its key was deleted, and 20 s later it sent the body and got a new admin key. A deleted key could also keep its streams open by pinging.

**Cause.** The key was checked once, before every wait.

**Fix.** An admin's change carries its caller's key, which the meta group checks as it applies the change. The node checks again when the body has come, when a transaction leaves the admission queue, between its attempts, and while a split runs.
A stream is closed 2 s after a frame shows that its key has gone, which leaves its calls time to be told 401. The deletion of a key is answered only once every node knows of it, or has stopped serving.

**Test.** `api.TestAKeyThatIsDeletedBeforeTheBodyComesDoesNothing`, `api.TestAWaitingTransactionIsUnwantedOnceItsKeyIsDeleted`, `api.TestPingsDoNotKeepADeletedKeysStreamOpen` and `meta.TestADeletedKeyChangesNothing`.

**What is left.** An attempt at a transaction that has already begun is finished.

**Cost.** Deleting a key takes up to 4 s while a node is silent. A transaction looks its key up twice more.
