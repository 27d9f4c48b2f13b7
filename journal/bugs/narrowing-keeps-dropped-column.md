# A partner kept a dropped column that its grant no longer listed

**Found by** a model-run tester.

**How it showed.** An admin dropped a column, and then set a partner's grant to the remaining ones. The key was listed with only those, yet its running export went on, and new exports of an earlier snapshot had the column.

**Cause.** A drop moves the column to a second list in the grant, so that a download under way keeps its bytes. No listing showed that list, and a change that seemed to repeat the grant copied it. So the right could be neither seen nor taken away.

**Fix.** A key's listing shows `dropped_columns`, for as long as some instant has them. From cluster version 5, a change of grants keeps only those that it names, so sending a listing back changes nothing, and any other grant ends the right.
Going from all columns to a list now always counts as taking a right away. Before, it did not if the list had every present column, although it lacked the dropped ones.

Ending the right at the drop would also have made the listing true, but would end every partner's download at each drop.

**Cost.** A program that sets the same grants again without the new field ends such exports.

**Tests.** `TestAKeyHasADroppedColumnJustWhileItsListingShowsThat` and `meta.TestAGrantKeepsOnlyTheDroppedColumnsThatItNames`.
