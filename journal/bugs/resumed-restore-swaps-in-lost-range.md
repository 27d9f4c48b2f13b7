# A restore that was run again swapped in ranges that were lost

**Found by** a model-run tester.

**How it showed.** Of five nodes, two were lost and given up while a `restore --replace` was half done. Every table was recovered. The restore was run again and exited with 0, and tables that had served now gave 503.

**Cause.** A part counted as stored once its range had had a leader, whatever had become of its nodes since. It was the same for `load`.

**Fix.** The leader finishes no load or restore while one of its ranges is known to be down. From version 5, a load ends as soon as one of its parts has no quorum without the lost nodes, with the rest of its restore. The next run then sends everything.
Sending only that part again would need a way to replace a range that has begun, and the files are still there to send.

**Tests.** `control.TestNoLoadFinishesWhileAPartOfItIsDown` and `meta.TestALoadEndsOnceAPartOfItIsLost`.
