# Tonight's pull delivered last night's snapshot

**Found by** a model-run tester.

**How it showed.** A `pull --snapshot nightly` was interrupted. Run again after the schedule's next snapshot, it completed the older export, and exited with 0 in silence.

**Cause.** The saved request had the same text as the new one, although the name had moved on.

**Fix.** A run that finds an export of a schedule's earlier snapshot says so, and starts again with the latest. A notice alone would still have given a job the wrong night with exit code 0.

**Test.** `whole.TestARerunPullTakesTheSnapshotThatItsNameMeansNow`.

**Cost.** Such a run loses its progress. A pull that may outlast its schedule's period should give the snapshot's full name.
