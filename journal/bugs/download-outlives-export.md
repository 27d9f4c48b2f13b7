# An outage threw away a download whose snapshot still lived

**The rule.** A download goes on from its last byte for as long as its instant lives, even under a new export.

**How we knew.** An export ends after 30 idle minutes, while `pull` retries for an hour. After such an outage, release 0.5 said that the snapshot had expired, and began again at byte 0.
Yet the snapshot was live, and a new export of it had the very same bytes. Only Parquet parts went on, because their files are their own state.

## Options

| Option | Outcome |
|---|---|
| A longer idle limit | It moves the edge, and keeps abandoned instants for longer. |
| Let the cluster revive an ended export | An export that has ended would no longer stay ended, on which URLs, audits and admission rely. |
| **The client asks for a new export, and checks that it is the same file** | Chosen. The cluster judges the key, its grant and its limits afresh, and needs no change. |

Two exports are the same file if they agree in instant, format, columns, rows, length and checksum. The same request is no proof, since another key or another grant gives other rows.
The whole copy's checksum is still checked at the end. Until the comparison, the state names both exports, under a version that older releases refuse.

An export with no named snapshot takes its instant with it, so there is nothing to go on with.

## Where it does not go on

- **A run whose export was deleted** stops, or an operator could not stop one. It keeps its bytes, and the next run goes on from them.
- **A later run of `--snapshot SCHEDULE`** starts afresh if the export has ended and the schedule has taken a newer snapshot. Going on would make tonight's job end with last night's copy, where release 0.5 gave tonight's. A job that gives the snapshot's full name always goes on, and so does a run that is under way.
- **Once new exports have brought nothing for `--retry-for`**, the run fails and keeps its bytes. If they end for another reason than time, three are enough.

The exports of a folder are renewed together, since they are granted as one batch. Backups, the benchmark and the fault suite's client keep to one export, because they account for each by its id.

## Results

Release 0.5 was killed in five downloads of about 100 MB, and their exports went idle. It would have begun each at byte 0.

| Copy | Went on from |
|---|--:|
| A Parquet file | 78.7 of 106.9 MB |
| Compressed CSV | 79.7 of 102.1 MB |
| Changes | 49.0 of 103.5 MB |
| A slice | 55.9 of 101.7 MB |
| A folder of two tables | All of the first, and 38.5 of 102.1 MB |

**Tests.** `TestALaterRunGoesOnFromItsLastByteUnderANewExport`, `TestARunOutlastsItsExportsWhileTheSnapshotLives`, `TestTheClientGoesOnUnderANewExportUnlessItsOwnWasDeleted`,
`TestBytesAreNotContinuedByAnotherFileOrOnceTheirInstantHasGone` and `TestAnEndedDownloadGivesWayToItsSchedulesLaterSnapshot`.

**Cost.** Nothing until an export ends. A file is then read once more, beside the download, as after any restart. The Go client's `Base` can be read only once, so the rest of such a download is fetched whole.

## What a tester found

A model-run tester pulled in eleven ways at 1 MB/s, with leases of 4 and 8 s and live writes, while four nodes were rolled from 0.5 and back, paused and killed. No copy was wrong, but two things failed.

- **A single Parquet file never finished.** Each renewal went back to the last whole row group, and the pieces that it fetched again counted as progress. Such a file is now renewed within its download, as a stream is, and only stored bytes count. `TestAParquetFileOutlastsExportsThatAreShorterThanARowGroup` shows it.
- **Slices and changes gave up after three empty exports,** 17 to 33 s into a rolling restart. `TestARunOutlastsManyExportsThatBringNothing` and `client.TestRenewalsThatBringNothingComeToAnEnd` hold the limit that took its place.

With both fixes, the run with leases of 8 s was repeated unchanged, and all 85 pulls gave the right copy. A part is still kept only once it is whole, so parts make no progress under a lease that is shorter than those in flight need.
