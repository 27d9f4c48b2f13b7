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

## Nodes that keep failing

Each failure of a node that the partner might be asking started the idle time again, so restarts every 12 s kept an export with a limit of 20 s for its whole lease.
The leader now also adds up, and logs, the idle time that failures have forgiven since the last use. An export ends once its nodes have served for twice its limit without a request.
The time from a node's last good heartbeat is left out, and a question about the export just before a failure counts as a use whose report was lost.

**Cost.** A partner that finds its node down at two visits in a row, and never tries again in between, can lose its export.

**Tests.** `whole.TestAnAbandonedExportEndsThoughItsOwnNodeKeepsRestarting` and `control.TestFailuresGiveAnUnusedExportOnlyOneMoreIdleLimit`.

## Polling

The leader could not tell a question about an export's state from one about its bytes. So an unused export whose state was read every second still outlasted nodes that kept failing.
From version 5 a node says which exports it asks about only to tell their state, and those questions count for nothing. A `HEAD` is one of them. They also no longer wait for an entry of the log.

**Tests.** `whole.TestAnUnusedExportEndsThoughItIsPolledAndItsNodeKeepsRestarting` and `control.TestAnExportCountsAsPolledOnlyIfNoCallerOfItsQuestionMayUseIt`.

## The wait before a budget acted

An export had to stay over its budget for 1.5 s, since its progress takes that long to show in the nodes' reports. It now ends at the first certain report, unless it has made progress in that time.
The wait had also hidden that a range's last report can count a half that has just split off, so it stays for a table that has a new range or a new term too.

**Tests.** `control.TestAnExportEndsAsSoonAsItIsOverItsBudget` and `control.TestAHalfThatItsParentStillCountsDoesNotEndAnExport`.

## What no rule can tell

**An export whose node is down.** That node sees no request. So a partner that has gone looks the same as one that keeps asking, and an export that is kept for the second is kept for the first, up to its lease.

## What is left

An export can hold more than its storage budget until the meta leader has heard of it. We first took that to be forced, since two ranges that are written at once cannot know each other's share. A model-run check rejected the proof.
`whole.TestAnExportEndsWithTheWriteThatPassesItsBudget` is marked for it. None of these was built:

| Option | Against |
|---|---|
| Count each write's history in its verdict | No write to the table could take one round, so any partner could slow the live service by setting a budget. |
| Give each range a share of what is left | A write would wait for a pin whenever its range's share ran out. |
| The same, but a range that runs out ends the export | One large transaction, or a hot range, would end an export that had used a small part of its budget. |
| Ask every range before each answer about such an export | It would hide the delay from partners and hold just as much. Each request would also fail while any range was down. |

### Two attempts that failed

The commit "Try rules that would make three limits firm" has both, and the next takes them out. Neither changes a message or a stored byte.
*Prompt reports* has every node report about every 50 ms, and the meta leader judge as often. *A forecast* ends an export that would pass its budget within 2 s, going by its growth since the last look.

Three nodes ran in the whole-node simulation, with rows of 1 KB and a budget of 1 MB. The figures are what had been replaced when the export was seen to have ended, as a part of the budget, for three seeds.

| Writes | As it is | Prompt reports | A forecast |
|---|---|---|---|
| About 0.4 MB a second | 124 to 136%, and 0.6 to 0.9 s late | 102 to 104%, and up to 0.1 s late | **45 to 66%** |
| The same, but they stop at 79% | It stays active | It stays active | **It ends, at 43 to 66%** |
| One transaction of 2 MB | 204%, and 0.8 to 1.0 s late | 204%, and 0.1 s late | 204%, and 0.7 to 1.0 s late |

The marked test still showed the fault with each. Prompt reports only shorten the delay, for five times the heartbeats and ten times the surveys, and the forecast ends exports that would have kept to their budgets.
**No rule at the meta leader can stop the last row,** since one transaction passes the budget before any report can be made. The ranges would have to know the budget, which is a change to their commands and their state.
