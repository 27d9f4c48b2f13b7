# An attempt that has begun is finished after its key's deletion

**Found by** a model's reading of the code. It breaks no promise, so nothing was changed.

The promise is that a key is refused once its deletion gets 204. A transaction that was sent before then may be answered after, but it has its timestamp before the deletion takes effect:

- An attempt in two rounds asks the meta group for its verdict, and names the catalog that its key was checked against. It is aborted if a right has been taken away since. The deletion is logged by the same group.
- An attempt in one round takes its timestamp first, which brings word of every earlier deletion, and checks its key after that. So its timestamp was issued before the deletion.
  If a scan or an export has passed that timestamp by the time it arrives, the range refuses it, and the next attempt finds the key gone.

So every export, snapshot and scan that begins after the 204 has all that the key will ever write. Only a point read can miss such a write and see it later, as it can any write that is not yet answered.
Ending that too would take an entry in the log of every range at each deletion, and would change what is answered first, not what the key can do.

**Tests.** `api.TestAWaitingTransactionIsUnwantedOnceItsKeyIsDeleted`, and those in `cluster/txn/check_test.go`.
