# Rows inserted after an instant made a piece unreadable

**Found by** a model-run test of exports.

**How it showed.** A table of 1,000 rows was exported, and 15 to 20 million rows with higher keys were then inserted. From then on every GET of the 22 KB export answered 503 after 24 s,
on an idle cluster. Each try also read the new rows at full speed, beside live traffic.

**Cause.** A piece's span runs to the start of the next, or to the table's end. Rendering it visited every range that had come to hold keys of that span, and read and discarded
every later row, with no call to the governor. The request's deadline then threw the work away. Listing a section's pieces asked all of those ranges too, within 10 s.

**Fix.** Each part covers a case that the others do not.

| Case | What happens |
|---|---|
| Rows after the piece's last | The scan stops once it has the piece's count of rows, and later ranges are not asked. The totals still check the result. |
| A block of rows inside the piece | Each segment has `Oldest`, a bound below the versions of its current rows. A scan passes over the segments whose bound is after its instant. |
| Thousands of ranges inside the piece | The lister jumps to the end of the last piece that it has. A range that has nothing for the instant answers without queueing for a scan slot. |
| Rows inserted evenly among the old | They are read, and charged to the governor. [The work outlasts the request](forty-partners-collapse.md), so it ends in the end. |

`Oldest` is set when a segment is cut while some pin would have to scan it. That scan stops at the first row that the pin can see, so it costs almost nothing where rows are old.

**Wrong turns.** Dating only the left half, which a cut reads anyway, is free, but does nothing for a load in descending order: the right halves inherit the old bound for ever.
Passing over segments with no current rows looked free too, and is wrong. A scan reads the store, which lags the replica's buffer, so a row may be deleted in the state while its
only copy in the store is still the current one. For the same reason, raising `Oldest` makes the replica save before its next scan.

**Tests.** `ranges.TestAScanDoesNotReadWhatWasInsertedAfterItsInstant` (ascending, descending and scattered), `ranges.TestInstantsReadTheSameWhateverIsWrittenAroundThem`
(seeded), `ranges.TestASegmentIsPassedOverOnlyOnceItsHistoryIsSaved`, and `export.TestRowsThatAreAppendedAreNotReadAndThoseInsertedArePaced`.

**Cost.** A field in each segment, which only pins with the new flag on `Arm` raise, so an older log leads to the same state. While there are pins, a cut in a stretch of new rows
reads the segment once more. Passing over a version costs 1 ns a byte of the governor's pace, which also slows the scan of an instant whose rows have since been updated.
