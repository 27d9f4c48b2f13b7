# Changes were wrong across a change of grant

**Found by** a model's reading of the code.

**How it showed.** A partner took Monday's copy, its grant was widened, and `since` Monday gave only what had changed within the new grant. The rows that the grant had gained never came. After a narrowing, those that it had lost were never deleted.

**Cause.** Both instants were read under the present grant.

**Fix.** The cluster looks in the key's deliveries for its export of the earlier instant, and refuses if that had another grant.

Refusing whenever the grant is newer than the snapshot lost: it would refuse a partner who has rightly taken that snapshot again, and miss a key that was deleted and made again. Sending the right changes would name, as deletes, rows that the key may no longer see. `pull --changes` compares two copies, and was always right.

**Test.** `e2e.TestNoChangesLeadFromACopyUnderAnotherGrant`.

**Cost.** A partner's request for changes reads up to 500 deliveries, and usually 20. The check needs cluster version 5. It cannot know of a copy that a key of another name took, or one from before those 500.
