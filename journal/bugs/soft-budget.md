# Only the lease was a firm bound

**Found by** a model's reading of the code.

**How it showed.** An unused export with an idle limit of 20 s was active after 48 s, in which the meta leader restarted four times.

**Cause.** The time of an export's last use was only in the leader's memory.

**Fix.** From cluster version 5, the leader logs how long each export has been idle, in steps of up to 10 s, and the next leader counts on from that. It still starts again when [the partner may be asking a node that cannot serve](idle-while-503.md).

The danger is a logged figure that is too high: a partner returns just before the limit, and the leader dies before it has logged that. So the leader answers a question about such an export, or a report of its use, only once the figure is back at zero.

| Option | Against |
|---|---|
| Log the time of the last use | An outage, in which nobody could ask, would count as idleness. |
| Give a new leader some slack for what was not logged | One request that was lost is worth the whole limit. |
| Only stop the idle time while a node cannot serve | A partner that comes once in most of its limit, and finds its node down, would lose its export before its next visit. |

**Cost.** The first request after a pause of 10 s waits for one entry of the meta group's log.

**Tests.** `whole.TestAnAbandonedExportEndsThoughTheMetaLeaderKeepsChanging`, `whole.TestAUseJustBeforeAFailoverStartsTheIdleTimeAgain`, `control.TestANewLeaderCountsOnFromTheLoggedIdleTime` and `control.TestAPartnerThatMovesToASilentNodeHasItsWholeIdleLimitAfterThat`.

**A wrong first version.** A model-run tester found that it ended exports early in two ways. Starting again at each failover had hidden that no leader sees a node which restarts along with it, or within 2 s.
A node's first heartbeat now starts its own exports' idle time again (`whole.TestARestartOfAnExportsOwnNodeStartsItsIdleTimeAgain`). We had also let a node that an export never used only stop the time. That took from a partner that moves what the fault model promises it, so we undid it.
The first test had made its export at a node that was at times among those that restart, which must start the idle time again. It now uses an export node.
The tester also found that each waiting request logged an entry of its own, so that slow disks gave 503s. They now share one (`control.TestRequestsForIdleExportsShareOneEntry`).

## What no rule can tell

**An export while nodes keep failing.** A node that is down sees no request. So a partner that has gone looks the same as one that asked during each failure, and an export that is kept for the second is kept for the first, up to its lease.

## What is left

An export can hold more than its storage budget for the seconds that it takes to end it. We first took that to be forced, since two ranges that are written at once cannot know each other's share. A model-run check rejected the proof:
a write in two rounds passes the meta leader anyway, which could count its history, and writes in one round are our choice.

So is the wait of 1.5 s before an export ends. A partner's progress frees history, and takes about that long to show, so without it we would end exports that are within their budgets. No fix has been built.

A node's own limit could be firm too, and [is not yet](disk-limit-gives-way.md).

Another model found that the argument about failing nodes covers only those that are really down. One that answers 503, or is cut off, sees the requests and could report them later. `whole.TestAnAbandonedExportEndsThoughItsOwnNodeKeepsRestarting` is marked for an export that such failures keep.
