# Tonight's pull delivered last night's snapshot

**Found by** a model-run tester.

**How it showed.** A `pull --snapshot nightly` was interrupted. Run again after the schedule's next snapshot, it completed the older export, and exited with 0 in silence.

**Cause.** The saved request had the same text as the new one, although the name had moved on.

**Fix.** A run that finds an export of a schedule's earlier snapshot says so, even under cron, and finishes it.

We first had it start again with the latest, and undid that when an older test failed. The manual promises that a resumed pull keeps its instant, and a download that outlasts its schedule's period would have lost its progress at every restart.
The bug was only the silence. It also takes a lease that is longer than the period, since an export that has ended is [renewed](download-outlives-export.md) only if its snapshot is still the latest.

**Tests.** `whole.TestARerunPullKeepsItsSnapshotAndSaysThatThereIsALaterOne` and `TestAResumedPullKeepsItsScheduledInstant`.

**Cost.** One listing of the snapshots for such a run. It still exits with 0, so a job that needs one night and no other must give that night's time, as the manual says.
