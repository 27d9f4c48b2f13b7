# After a rest, exports swamped a slow link again

**Found by** a model-run test of the fixes to pins and leases.

**How it showed.** On links of 30 Mbit/s, read p99 rose from 6 ms to as much as 250 ms in every export, where it used to do so mostly in a node's first.

**Cause.** The [fix for false alarms](starved-suite.md) let a limit that is not used grow back to 10 MB/s. That also undid what real work had shown of the link, at every pause.

**Fix.** Such a limit grows back only to the value that it had when work last used it up. False alarms during light work are still undone.

**What it gains.** In the governor's model, the longest queue after a rest falls from 633 ms to under 4. On real nodes, the worst 5 s of a second export had a p99 of 28 ms against 125, beside a baseline of 7 or 8. That was one run each, on two cores of a crowded machine. Some windows still pass 1.5 times the baseline, which belongs to [read-latency](read-latency.md).

**Test.** `governor.TestWorkThatHasRestedDoesNotSwampASlowLinkAgain`.

**Cost.** An export that follows one which was slowed by false alarms starts at that lower limit, and raises it as it goes.
