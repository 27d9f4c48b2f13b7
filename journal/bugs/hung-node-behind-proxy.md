# A call that reached a hung node through a proxy was never made again

**Found by** a model-run test of the clients.

**How it showed.** One node of three was paused behind the documented nginx. `tidemark exports create` gave up after 35 s and a single attempt, with an unknown outcome.

**Cause.** The other nodes answered the client's probes, so the attempt ran to the limit of 35 s for silence. That is more than the default `RetryFor` of 30 s, which left no time for another.

**Fix.** The first two attempts of a call that end in that way do not count towards `RetryFor`. The limit itself cannot be shorter, since a working node may take 25 s to create an export.

**Test.** `client.TestACallThatHangsWhileProbesAreAnsweredIsMadeAgain`.

**Cost.** If every attempt hangs, a call fails after 105 s in place of 35 s. A context's deadline still ends it.
