# A damaged TLS record in the answer counted as "never sent"

**Found by** a model-run test of the clients.

**How it showed.** A link spoiled the header of the TLS record that held a commit's answer, and then stayed down. `Commit` returned `unavailable`, and the transaction had committed.

**Cause.** The client took every `tls.RecordHeaderError` for a failed handshake. `crypto/tls` returns the same type in the middle of a connection.

**Fix.** That of [the commit that a sibling cancelled](commit-denied-but-applied.md): only the transport's report that it got no connection shows that nothing was sent.

**Test.** `client.TestACommitWhoseAnswerIsGarbledIsUnknown`.

**Cost.** None beyond that fix's.
