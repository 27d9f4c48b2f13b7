# The audit of a bucket refused its own records

**Found by** the model of wide rows in `ranges`, on its first run, before [undo records](../undo-records.md) were built.

**How it would show.** A replica that is [mended from several others](../mending-from-several-copies.md) checks each bucket's records against the bucket's bytes. After a column had been dropped between two instants that were both held,
the right records failed that check. So the mending could not finish until the later instant had ended. No wrong row could come of it.

**Cause.** A version [counts the dropped columns](budget-blind-after-drop.md) that its bucket's oldest instant shows. The audit measured by the present columns, and took a bucket for exact if any of its instants had those.

**Fix.** After a change of columns, a bucket is audited only if an instant at or before its oldest has the present ones.

**Test.** `ranges.TestEveryInstantIsRightAfterRandomLogsOfWideRows` runs every audit after every command.
