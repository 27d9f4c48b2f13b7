# The call that was to settle a commit applied it twice

**Found by** a model-run test of the fixes for [repeats](../at-most-once.md).

**How it showed.** A client with a long `RetryFor` lost its link just after a commit. `Commit` gave up after nine minutes, and the application at once called `CommitWithKey`, as the manual says. That call went on trying until the link was back, when the outcome had been forgotten.

**Cause.** Each call counted its nine minutes from its own first attempt that may have been sent. The second knew nothing of the first, and while it could not even connect, it did not count at all.

**Fix.** The client remembers, for an hour, when each commit that it left in doubt was first sent. A later call for that transaction sends nothing after ten minutes from then, and reports an unknown outcome. The limit is also checked after the wait for room at a node.
Putting the time in the key would reach other processes, but would refuse a key that an application had made and stored long before its first use.

**Test.** `client.TestACallThatSettlesACommitCountsFromItsFirstSend`. We first wrote it on the simulated clock, which does not move the clock that counts suspensions.

**What is left.** Another `Client` cannot know of the first call, so the manual told its caller to set a deadline. [That was a bug too](late-retry-doubles.md).

**Cost.** Up to 200,000 remembered keys after a long outage. That limit and the hour [were bugs too](client-forgets-doubt.md).
