# The Go client gave up on a commit that was still being sent

**Found by** reading the client.

**How it showed.** In a test, a large commit that took 55 s to reach its node was cancelled after 35 s. Every repeat on such a link meets the same end, although a node waits a minute for a body.

**Cause.** The 35 s for which a node may be silent were counted from the start of the request.

**Fix.** A call is also given a second for each 8 KiB of its body, up to that minute. Watching the body being read would not do, because the socket may take megabytes at once. Probes still find a dead node as soon as before.

**Test.** `client.TestOnlyALargeCommitIsGivenTimeToArrive`.

**Cost.** A node that answers probes, but never a large commit, holds that commit for up to 95 s.
