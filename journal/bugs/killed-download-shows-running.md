# The status page shows a killed download as running

This bug is open, and no fix was tried. It was left over from [another bug of the page](status-page-hides-outage.md).

**How it shows.** For 20 s after a node has reported that a download stands still, the page says "downloading", or "will miss its lease".

**Cause.** The page takes an export's state from its mean speed over ten polls, which are 2 s apart.

**Test.** `e2e.TestStatusPageSoonShowsThatADownloadHasStopped` hands the page's script a node's answers from before and after a download stops. It expects "waiting" after five polls without a byte, which is the marked step, and checks that the page says so after ten.
