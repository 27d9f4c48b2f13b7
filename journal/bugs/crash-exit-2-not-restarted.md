# The systemd unit did not restart a node that crashed

**Found by** a model-run test of the operator's tools.

**How it showed.** A node that ran out of memory, or got SIGSEGV or SIGABRT, exited with 2. The unit had `RestartPreventExitStatus=2`, so it would have stayed down until someone logged in. The test compared the status with the unit, and did not run systemd.

**Cause.** The line was meant for wrong flags. Go gives the same status to every panic and fatal error.

**Fix.** The line is gone. We weighed making a crash raise SIGABRT, but its core file would hold the cluster's secret. Another status for wrong flags would break scripts.

**Test.** `TestTheSystemdUnitRestartsANodeThatCrashed`.

**Cost.** A node with wrong flags is started again every 3 s, and logs its complaint each time.
