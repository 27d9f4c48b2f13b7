# The first scan of many busy ranges got 503

**Found by** a model-run tester.

**How it showed.** A table had 200 ranges of ten rows, and two writers. A scan got 503 after 5 s if nobody had scanned for 12 s, and took under a second otherwise.

**Cause.** A range keeps recent versions only once it has been asked for some. A page began again, at a new timestamp, at each range that had had a write since the last one. So it made a number of queries that grew as the square of the ranges.

**Fix.** A walk that has met such a range goes on, to make later ones ready too, as a read of several keys already did. Each walk allows eight times as many as the last, so four reach the most that a page can cross.
Going to the end at once would make a page of ten rows wake 256 ranges, since a range that cannot answer does not say whether it would have filled the page.

**Cost.** None for a scan whose first or second walk succeeds.

**Test.** `whole.TestTheFirstScanOfManyBusyRangesIsAnswered`.
