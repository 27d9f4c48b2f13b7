# The alert for an export that will miss its lease did not fire for slow partners

**Found by** a model-run test of the alerts, with a real Prometheus.

**How it showed.** A `pull` at 20 KB/s needed 3,988 s and had 1,724. `tidemark_cluster_late_exports` was 1 in 2 of 70 scrapes, and the alert needs 70%. So it was with `curl --limit-rate`, which reads in bursts 20 s apart.

**Cause.** The gauge went by the last sample of 2 s. A sample with no bytes counted as not downloading, and one with a burst as fast enough.

**Fix.** The gauge goes by the mean of the last minute, counted from when the download began to move. The mean that admission keeps covers only 10 s, which is shorter than those gaps.
The same two cases now count in 70 and 59 of 70 scrapes. The rate in an export's description is still the last sample.

**Test.** `control.TestADownloadInBurstsHasASteadyRate` holds the mean. Only the finder's script shows the gauge itself before and after.

**Cost.** A download that has stopped can count as late for a minute, which is too short for the alert.
