# A stale version matched a restored row

**Found by** a model-run test of loading and backups.

**How it showed.** A client read a balance of 100 at version 1. After a withdrawal, a backup, and a restore into a new cluster, the balance of 60 had version 1 too. The client's `if_version` write passed, and the withdrawal was lost.

**Cause.** Every cluster's timestamps began at 1.

**Fix.** `init` picks the first ceiling at random, between 2^44 and 2^48. A version from another cluster then matches a given row about once in 10^14 tries. The number is part of the meta group's
first state, and of no command, so existing clusters and old logs keep their numbers.

**What was weighed.** The wall clock would also make the new versions higher than the old, but only if it ran faster than the old cluster's timestamps. Each pin and each failover uses 2^28 of them.
A clock that keeps under 2^53 for a century is outrun by one pin every 94 s, and a wrong clock would repeat numbers. So versions from two clusters differ, but have no order.

Timestamps are strings in JSON, but a program may still turn one into a float. Below 2^48 they have at most 15 digits, and 32 million pins fit before 2^53, where a cluster that began at 1 has 33 million.

**Test.** `TestTwoClustersShareNoVersions` and `meta.TestTimestampsBeginAtTheFirstCeiling`.

**Cost.** A timestamp has 14 or 15 digits from the first day. In messages and the log it takes 9 bytes, as it already did after a cluster's first 16 pins. Speed was not measured.
