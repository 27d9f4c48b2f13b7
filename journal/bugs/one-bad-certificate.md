# One node's bad certificate failed every pull

**Found by** a model-run test of the clients.

**How it showed.** One node of three reloaded a certificate that was not trusted. All 16 pulls that listed the three URLs exited with 1 at once, where a dead node failed none.

**Cause.** The client takes an untrusted certificate for the caller's mistake, which waiting cannot mend. It judged that from one node.

**Fix.** A call fails at once only when every given URL has failed in that way. Until then the node counts as down.

**Test.** `client.TestOneUntrustedCertificateIsOneNodeDown`.

**Cost.** With a wrong authority and one node down, the call fails only after `RetryFor`.
