# The status page showed untrue figures

**Found by** a model-run test in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After a meta failover, a curl download that would finish was marked "will miss its lease". A late answer doubled its progress. | The count of bytes sent lived only in the meta leader's memory. The page tried to add up the leaders' counts, and could not tell a new leader from a late answer. The metric of late exports and the forecasts of admission had the same gap. | The leader puts the counts into the entry that already advances the clock, once every 2 s, and the next leader carries on from them. The page only keeps the greatest count that it has seen. |
| It said "healthy" for 12 s after its node was paused. | It changed only when a request timed out. | It says "no answer" after 3 s. |
| 32 of 31 ranges were under-replicated. | The meta group counted as under-replicated, and not as a range. | `/v1/status` has `meta_under_replicated`, and the page and `status` show the two apart. |
| A cancelled export showed its full size as progress. | The size stood alone in that column. | The cell says that the export has ended, and what its file had. |
| The charts drew traffic through an outage. | One line joined all samples. | The line breaks where a poll failed or was late. |
| Cancel lost one click in twelve. | Each poll replaced the button, perhaps between the press and the release. | Rows and buttons are kept, and only the figures are replaced. |
| A key with a curly quote removed the form, even after a reload. | `fetch` refused the header, which was taken for an outage, so the key was kept. | Such a key is refused like a wrong one. |

**What was weighed.** Leaving the meta group out of `under_replicated` would have made the figure simple. But the wait between the nodes of a rolling restart reads that figure, and must wait for the meta group too.

**Test.** `e2e.TestStatusPage`.

**Cost.** About 40 bytes of the meta group's log for each active export, every 2 s while any is being downloaded.
