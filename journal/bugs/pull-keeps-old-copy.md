# `pull` exited with 0 beside the copy of an export that had ended

**Found by** a model-run test of the clients.

**How it showed.** A pull was killed while its last request, the DELETE, was on its way. Every run in the next eight hours fetched nothing, printed nothing and exited with 0, beside the old file.

**Cause.** It was deliberate. A run that had every byte was held to need no live export, until the export's lease was over. That spared a download after a kill in the last seconds, and made an hourly job lose an hour unnoticed.

**Fix.** An export that has ended is never continued, whatever has arrived. If the file was already in place and the export is still active, the run ends the export and exits with 0, as for any interrupted run, but it now says so.

**What was weighed.** Starting again in that last case too would be simpler. But it is the documented way to finish after a kill, and it would cost a copy of six hours.

**Test.** `pull.TestTheFinishedCopyOfAnEndedExportIsNotThisRuns`. It replaces a case of `TestAKillAroundARequest` that asserted the old behaviour.

**Cost.** A kill between the DELETE and the removal of the state file costs a whole download.
