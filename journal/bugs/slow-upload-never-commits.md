# The Go client gave up on a commit that was still being sent

**Found by** reading the client.

**How it showed.** A commit of 900 KB, over a link of 20 KB/s, was cancelled after 35 s, and so was its repeat, although a node waits a minute for a body. With the fix, it committed in 45 s.

**Cause.** The 35 s for which a node may be silent were counted from the start of the request.

**Fix.** A call is also given a second for each 8 KiB of its body, up to that minute. Watching the body being read would not do, because the socket may take megabytes at once. Probes still find a dead node as soon as before.

**Test.** `client.TestOnlyALargeCommitIsGivenTimeToArrive`.

**Cost.** A node that answers probes, but never a large commit, holds that commit for up to 95 s.
