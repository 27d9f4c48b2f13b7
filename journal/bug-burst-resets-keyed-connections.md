# A burst on many connections has some of them reset

Still open.

**Found by** a model-run test of the fix for [slow clients](bug-slow-clients.md), which caused it.

**How it showed.** At `--memory-limit 512MiB`, 1,000 to 1,900 connections with valid keys each sent a put of 5 KB at once. In some bursts 9 to 117 were reset with no answer, where the promise is 429. It did not show at 4 GiB with 8,000 connections.

**Cause, from reading.** Every request's first read counts against the budget for headers until its key has been checked, although most of it is body. About 500 requests that wait for a core at that point pass the budget, and the oldest are closed.

**Why the fix stays.** The old bug let one partner take a node past its memory limit. This one makes a client repeat a request.

**What is left to try.** Not charging a known connection's first 4 KiB would end it, but 2,048 such headers of short lines take about 250 MB. Charging only up to the header's end would do both, and needs the listener to find that end.

**Test.** `listener.TestABurstOfRequestsWithKeysClosesNoConnection`, which is expected to fail.
