# A node stayed full for want of its ballast

**Found by** a model-run tester.

**How it showed.** A node with 39 MB left of its quota wanted 64 for [its ballast](quota-stops-cluster.md), and refused every write, although its log had 167 MB of old entries.

**Cause.** The log gave those up only when a write found no room, and with writes refused none did.

**Fix.** A node that lacks its ballast asks the log for room too.

**Test.** `replica.TestALogGivesUpItsOldEntriesWhenRoomIsWanted`.
