# A commit that was applied was reported as never sent

**Found by** a model-run test of the clients.

**How it showed.** Writers committed under an errgroup, and a sibling goroutine failed to dial some other service. In 78 of 80 commits that were then under way,
`Commit` returned a plain `unavailable`, which promises that nothing was written. They had been applied, so an application that repeated them paid twice.

**Cause.** The client decided that a request had never left from the type of the error: a `*net.OpError` of a dial, or a TLS error. A cancelled request returns
`context.Cause`, which under an errgroup is the sibling's error. So the client read somebody else's dial failure as its own.

**Fix.** `Client.roundTrip` asks the transport, through `httptrace`. A request was not sent only if the transport looked for a connection and never got one. A failure on a stream is always uncertain.
The type of the error now decides only whether to retry, and only when there was no connection.

**What was weighed.** Testing `ctx.Err()` before the type would have mended this case and left [the garbled answer](garbled-answer.md), which has the same cause.
`WroteHeaders` is a tighter signal than `GotConn`, but it fires on the transport's own goroutine, so a cancelled call could return just before the bytes leave.

**Test.** `client.TestACommitThatASiblingCancelsIsUnknown`, with six kinds of sibling error.

**Cost.** A plain request makes a few more allocations; calls on a stream make none. With a `Config.Transport` that does not call `httptrace`'s hooks, a refused connection is now an unknown outcome.
A commit that is cancelled while it is still connecting is now known not to have been written.
