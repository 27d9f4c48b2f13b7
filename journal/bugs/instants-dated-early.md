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
The date is the earliest that most voters' readings have not passed. A pin waits, and in the end gets 503, while too few have been heard.
Schedules fire by a time that most voters have reached, and no other node's clock counts.

**What it costs.** If one voter of three is down, and another's clock is ahead, instants are dated ahead, and scheduled snapshots count as late. Two clocks cannot say which is right, and an early date is a wrong answer.
A backup prunes by the earlier of that date and its own clock, so it deletes nothing for this.

**Tests.** `control.TestAnInstantIsNotDatedEarlyByASlowHeartbeatNorByANodeThatDoesNotVote` pins through a real leader. `control.TestNoMinorityOfWrongClocksDatesAnInstantEarly` tries every mix of right, wrong and silent voters, up to five.
They replace the two tests of the deleted rule.

## One voter's clock, with another voter stopped

A second model-run tester found two more, on the build before that fix. Each takes one clock of three that goes back while another node is stopped.

| How it showed | Runs | Fix |
|---|---|---|
| With a clock 15 s behind, a snapshot had a write from 8 s after its time, and passed as on time. | 3 of 3 | The rule above, which takes the later of two readings. Its first form took the earlier of a pair, since the fault model lets neither be wrong, and still failed: a group of three becomes a pair while a node is down. |
| With a clock a day behind, a schedule took yesterday's snapshot again, with today's rows. | 2 of 2 | A schedule starts over only if the latest time that a right clock may show is over three hours before its last. |

We had taken one reading of the clocks to be safe for every question. The earliest is safe for "has this time come?", and only the latest for "has it not?". Reading for that mistake found a third place:
a schedule's name meant the previous night for as long as the slow clock had not reached the next. It now waits for that night, and then gets 503. `control.TestAClockThatGoesBackNeitherRepeatsANightNorPassesOffAnEarlierOne` has both.

A third tester found that this first waited only from a second after the time, in 2 runs of 2, and so missed the moment at which a partner's cron line asks. The name now waits whenever it would by the latest clock.

## What is left

That tester also showed the cost above, in 2 runs of 2. With one voter of three stopped and another's clock 15 s ahead, `restore --at T` said "as of" 0.3 s before T, and lacked a write from 10 s before T. The backup has that write, in a later instant.
Release 0.6 was right there, and wrong when the clock was behind. One date cannot bound an instant from both sides.

| Option | Against |
|---|---|
| Take no instant while the clocks differ | The backup would have an honest gap, but would save nothing, and no partner could export. |
| Let the stopped voter's last reading decide | It is lost if that node led the group. |
| Give an instant the spread of its readings, so that `restore --at` and `--max-age` refuse what it cannot show | It is right, and is not built. It needs a field in the cluster, the API and the backup's journal. |

`control.TestAnInstantIsNotDatedLateByOneClockOfAPair` is expected to fail.
