# A call returned the code of a sibling's error

**Found by** a model-run test of the clients.

**How it showed.** Once one goroutine of an errgroup had failed, the others' calls returned that very error. `Get` said `row_not_found` for rows that existed, and
`CommitWithKey` said `condition_failed` for transactions that had committed, which the manual takes as proof that nothing was written. About 40 calls in 100 did so.

**Cause.** Seven places returned `context.Cause(ctx)`, bare or wrapped, and `CodeOf` takes the first code in an error's chain. The cause belongs to the caller, who can put anything there.

**Fix.** One function, `ended`, makes the error of a call whose context has ended. It wraps `ctx.Err()` and quotes the cause as text. `net/http` also returns the cause from a request and from a body,
so the loops in `Client.do`, `retrier.next` and `Download` look at the context before they look at an attempt's error.

**What was weighed.** Keeping the cause in the chain behind a first code of the client's own, as `UnknownOutcomeError` does, would have kept `errors.Is(err, cause)` working.
But `errors.As` would still find a sibling's `UnknownOutcomeError`, with the sibling's idempotency key, and the manual tells callers to repeat with that key.

**Test.** `client.TestNoCallReturnsASiblingsError` cancels four kinds of call with six kinds of error, before and during the call.

**Cost.** A program that looked for its own cause in the client's error has to ask `context.Cause` for it.
