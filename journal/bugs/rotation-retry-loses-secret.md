# A rotation's retry lost its secret while the cluster's secret changed

**Found by** a model-run tester.

**How it showed.** In the second round of a change of the cluster's secret, a rotation was repeated at another node with the same `Idempotency-Key`, as after a lost answer. It got 409 `already_exists`, although the key had been rotated. It showed 3 times of 3, and after the first round the repeat got the same secret.

**Cause.** A node derives the new secret from the cluster's, so that none is stored. It used only its own, and in that round the nodes' own secrets differ. The meta group rightly refused to show a secret that it had not recorded.

**Fix.** After that refusal, the node tries the other secret that it accepts. That can only find the recorded outcome, since the refusal shows that there is one. A repeated `init` does the same.

**Cost.** One more question to the meta group, for such a repeat alone.

**Test.** `api.TestARotationIsRepeatedAtANodeThatHasTheNextClusterSecret`.
