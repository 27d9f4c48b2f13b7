# On starved cores, the fault suite's partition cut every link

This was a bug in the suite, and not in the product.

**Found by** a run of all tests on two cores, which compilers and another test were using too.

**How it showed.** In `TestPromisesHoldWhenExportNodesFail`, writes waited for 100 s while one export node was cut off. Alone on two cores, the same test passes, and its longest write takes 4 s.

**A wrong guess.** We suspected that the cluster stayed collapsed after an overload. With 10 to 30 busy loops on its two cores for 20 to 200 s, it settled a third to two thirds as many transactions.
Each time it was back at its full rate within about 5 s of the loops' end. Only busy loops during the partition gave the 100 s. Nothing committed at all then, until just after the partition was lifted, although the loops ran on.
That looked like writes that wait for an export node, but the storage nodes' logs showed that their handshakes with each other were timing out.

**Cause.** During a partition, a relay has to know which node dialed a new connection before it passes a byte on. It read all open files of all nodes to find out, once for each connection.
When starvation had broken a few links, those looks took longer than a handshake may. The nodes dialed again, and each new connection added a look. A dump of the suite's goroutines had over 100 looks under way.

**Fix.** There is one look at a time, and it serves every connection that was accepted before it began. The test's limits, timing, workload and seed are as they were.
We ran the partition beside 24 busy loops, and stopped the relays for 2 s, once with each version. Before, nothing committed from then to the end of the run, 45 s later. After, commits were back within about 10 s of the stop, with the node still cut off.

**What is left.** The relays share a process with 500 clients, so on such cores they still hold up every link for some seconds. The test also still needs its two cores.
Beside 20 busy loops for the whole of a fault, a download can take longer than [the suite's 90 s](starved-suite.md).

**Test.** `faults.TestLinksShareOnlyALookThatBeganAfterThem`.

**Cost.** None to the product.
