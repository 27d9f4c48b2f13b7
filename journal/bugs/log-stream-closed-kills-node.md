# A node whose log stream closed was not restarted

**Found by** a model-run test of the earlier fixes.

**How it showed.** Once the reader of a node's standard error had gone, as when journald is stopped, the next log line ended the node with SIGPIPE. `Restart=on-failure` takes that signal for a clean exit, so the node would stay down.

**Cause.** Go raises SIGPIPE for a failed write to standard error, even if the signal was ignored at the start.

**Fix.** The unit has `RestartForceExitStatus=SIGPIPE`. The restart also gives the node a new stream.

**What was weighed.** Ignoring the signal keeps the node up, but it would then make changes with no audit trail, and say nothing of it.

**Test.** `TestTheUnitRestartsANodeWhoseLogStreamHasClosed`.
