# One export stopped the meta group for good

**Found by** a model-run test with the largest legal inputs.

**How it showed.** A table was split at 8,400 keys of 2 KiB. The next export of it got 503. From then on no change to the catalog committed: keys could not be deleted, and an export was served after its lease. After a restart, every node answered 503 to everything.

**Cause.** The command that finishes a pin held both keys of every range, which made 69 MB. The leader logged it, the transport refused the frame, and nothing behind it could commit. With the longest log, that node won the next election too.

**Fix.** There are three parts.

- Sections go into the log in pages of 256 KiB, each a record of its own, and nodes list them in pages. A usual table's sections still ride in the one command, so it takes no extra round. The claims in that command are bounded too.
- A log that has such an entry already is freed by sending it. A Raft frame that is too large for a live connection goes over a bulk one (`node/raftnet/bigframes.go`).
- A node does not wait for the log to stop serving an export. Two seconds after a lease has run out by the cluster's time, it answers 503 until the end is logged.

**What was weighed.** Refusing the entry would have saved the cluster, but left a legal table that can never be exported. A limit on splits would not do, since ranges also split by themselves.
An old entry could have been cut from the log at start, as it cannot have left its node. But a group that then had one voter may have committed it, and delivering it needs no such argument.

**Test.** `control.TestAPinOfManyLongKeysIsLoggedAndListedInPages`, `meta.TestPagesOfSectionsLiveAsLongAsTheirPin`, `raftnet.TestAnOldEntryThatIsTooLargeForALiveConnectionStillArrives`
and `meta.TestANodeServesNoExportLongPastALeaseWhoseEndIsNotLogged`. A cluster that release 0.2 had stopped in this way served again 7 s after it was started with the fix, and exported the table.

**Cost.** A new command and a new kind of record, in disk format 3. A table of more than about 2,000 ranges takes one more round of the meta group for each 2,000 when it is pinned, and as many round trips when a node first lists it.
