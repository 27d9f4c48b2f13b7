# Exports that ended in an outage had no audit line

**Found by** a model-run tester.

**How it showed.** A cluster with 300 wide tables was down while three leases ran out. It ended those exports when it came back, and no node logged that.

**Cause.** A node logs endings as the difference between two views, and so none in its first. A large catalog takes several heartbeats, and was first whole after the leases had been ended.

**Fix.** Before its first heartbeat, a member of the meta group notes the exports in its own replica, and compares its first view with those. The leader can end no lease until most voters have sent a heartbeat.

Logging every ended export of the first view would have repeated old lines at each start, and missed all but the 64 that the catalog keeps.

**Cost.** A member that was down now also logs the endings that it missed.

**Test.** `whole.TestExportsThatEndInAnOutageAreAudited`. It passed without the fix until its links had a delay, since a catalog's parts take no virtual time otherwise.
