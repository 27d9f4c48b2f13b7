# A failed export hid a change of grant

**Found by** a model-run tester.

**How it showed.** A partner took Monday's copy, its grant was widened, and a second pull of Monday failed. `since` Monday was then accepted, and gave 5 rows of 10.

**Cause.** [The check](changes-across-grants.md) let the newest export of the slice decide, whether or not it had arrived.

**Fix.** An export under the present grant outweighs an earlier one only if it was verified. The bytes that were sent would not do, since a load can fail after the last of them.

**Test.** `e2e.TestNoChangesLeadFromACopyUnderAnotherGrant`.

**Cost.** A client that does not report its copies as verified must take its whole copy from a snapshot that it has not exported before, and its requests for changes read up to 500 deliveries. The cluster cannot tell apart two jobs that share a key.
