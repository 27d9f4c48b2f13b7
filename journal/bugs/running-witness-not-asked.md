# A rolled-back disk lost writes although a witness was running

**Found by** a model-run test of the fixes for [old-disk](old-disk.md).

**How it showed.** C was down, and B was imaged. A node was added, or A changed its address, and B took writes. B came back from the image beside C, and the writes answered 404. Once, the replicas diverged with no objection.

**Cause.** B and C asked only the addresses in their own stale lists. And marks were compared with gaps only at a start, so a witness that kept running never looked.

**Fix.** A starting node also asks every member of its lineage that calls it (`node/witnesses.go`), and running members call the storage nodes that are down once a second (`node/patrol.go`).
A known storage node that saw more condemns the store. Any other makes it count as a copy, since it may be left over from a rollback on purpose. A known member that has moved is followed, so A and C serve while B is rebuilt.

The hello of every connection now carries the sender's gaps. A member refuses a storage node whose gaps hold its mark, asks that node who it is, and objects as it would at a start.
The check has to be in the handshake, because the first frame raises the mark beyond the gap.

**What cannot be told.** The same test paused A straight after one write, and A later dropped that write with no objection. A leader sends an entry while it syncs it, so A's mark of B can be the very Seq of the image, and A has not heard that the entry is committed.
A then holds just what it would if B had lost power before that sync, and in that case it must drop the entry. This stays part of old-disk.

**Test.** `TestAWitnessThatJoinedAfterAnImageIsAsked` and `node.TestAPeerThatHasForgottenARunIsRefusedAndExamined`.
`TestAPausedWitnessStopsAClusterThatWentOnWithoutItsWrites` passes by either of the witness's two proofs.

**Cost.** A hello is 16 bytes longer for each start, up to 1 KB. Every member keeps dialling a storage node that is down, until that is removed.
