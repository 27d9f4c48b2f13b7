# The status page showed a killed download as running

**Found by** a model-run tester, with [another bug of the page](status-page-hides-outage.md).

**How it showed.** For 20 s after a node had reported that a download stood still, the page said "downloading", or "will miss its lease".

**Cause.** The page took an export's state from its mean speed over ten polls, which are 2 s apart.

**Fix.** Three polls in a row without a byte show it as waiting. One is not enough, since a node reports no speed when the meta leader is slow to answer. The mean still gives the speed of a download that moves.

**Test.** `e2e.TestStatusPageSoonShowsThatADownloadHasStopped`.

**Cost.** A partner that reads in bursts over 6 s apart shows as waiting between them.
