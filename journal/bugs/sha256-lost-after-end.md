# A copy's SHA-256 was dropped if its export had ended

**Found by** a model-run tester.

**How it showed.** A lease ran out after the last byte had come, while a slow reader was still taking it. `pull` exited with 0, but `verify --export` later refused the good copy.

**Cause.** A report that came after the end amended only the delivery's `verified`. And a node passed on no further report for an export that was already verified.

**Fix.** From cluster version 5, the first sum to be reported goes into the ended export, wherever that is kept, and into its delivery.

**Cost.** One more change of the catalog for such a report. The audit line was written at the export's end, so it lacks the sum.

**Test.** `meta.TestASumThatIsReportedAfterAnExportsEndIsKept`.
