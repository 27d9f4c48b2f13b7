# A node that died during an admin's change left no audit line

**Found by** a model-run test of the core, along with [a repeated DELETE](delete-runs-twice.md).

**How it showed.** A key was deleted, and the node that had been asked was killed before it answered. No log said who had deleted the key.

**Cause.** The line was written only once the result was back.

**Fix.** The node writes `change begun`, with the caller and the details, before it sends the change anywhere. Every such line is followed by the change's own, or by `change not made`, so one that stands alone shows a death.
Having the meta group's replicas log each change as they apply it would say for sure that it was made. But a replay would log it again, a replica that is sent a snapshot would skip it, and every caller's address would have to go into the Raft log.

Exports have no such line, since every node logs `export ended` with the owner, and a partner who is refused in a loop could fill the log.

**Test.** `TestAChangeIsAuditedThoughItsNodeDies` and `api.TestAChangeThatMayHaveBeenMadeIsAudited`.

**Cost.** One more line for each admin's change, and two for one that is refused.
