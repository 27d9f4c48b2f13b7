# Instants were dated before writes that they held

**Found by** a model-run tester, as two bugs.

| How it showed | Runs |
|---|---|
| One storage node and one export node. The storage node paused for 7 s as it took a scheduled snapshot, which was then dated 0.1 to 0.3 s late and passed as on time. On three nodes, a stall of 0.7 s gave `restore --at T` a write that was sent after T. | 3 of 3; 4 of 4 |
| Two export nodes were 15 s behind, and one of three storage nodes was stopped. Every instant was dated 15 s back, and `restore --at T` gave a row that was spoilt 3 s after T. | 3 of 3 |

**Cause.** The date was the median of every member's clock, or the earlier of the middle two. The fault model limits only the voters' wrong clocks.
Each reading was also brought forward from when the leader *took in* its heartbeat, so one that had waited in a socket set that clock back.

**The options.**

| Option | Outcome |
|---|---|
| Take the leader's own clock if it is later by at most a second | It had been built. A longer stall, a scheduled snapshot and wrong export nodes all got past it. It is deleted. |
| Ask the voters for the time after each cut | It is exact, but needs a new message, and adds a round to every pin. |
| **Bring each reading forward from the node's own count of the cluster's time** | Heartbeats have both already, so nodes of 0.6 take part, and nothing waits. |

**Fix.** A node's count starts from a briefing that took time to arrive, so it lags if anything. The reading is then late by that transit, which is the safe side, however long the heartbeat took.
Of the voters' readings, the leader passes over as many of the earliest as may be wrong. A pin waits, and in the end gets 503, while it has no more readings than that.
Schedules fire by a time that most voters have reached, and no other node's clock counts.

**What it costs.** If one voter of three has been down since the term began, and another's clock is ahead, instants are dated ahead, and scheduled snapshots count as late. Two clocks cannot say which is right, and an early date is a wrong answer.
A backup prunes by the earlier of that date and its own clock, so it deletes nothing for this.

**Tests.** `control.TestAnInstantIsNotDatedEarlyByASlowHeartbeatNorByANodeThatDoesNotVote` pins through a real leader. `control.TestNoMinorityOfWrongClocksDatesAnInstantEarly` tries every mix of right, wrong and silent voters, up to five.
They replace the two tests of the deleted rule.
