# Every node times the leases

## Problem

[The cluster's time](counted-time.md) follows only a majority's count. When two of three voters lost an outage from their wall clocks, an export was served after its lease had run out,
although the third voter had run throughout and was heard. A marked test showed it.

## Options

| Option | Against |
|---|---|
| Let the cluster's time follow the minority | It would leap over recent outcomes, and over leases that were granted after the outage. |
| A voter reports the last time that it was told, and its count since | The leader must work out which stretches overlap, and which leases began before each. That is how the doubts began. |
| Each voter times the leases that its replica has applied | A follower hears of a commit only with the next append, up to 0.5 s after the user. A demoted voter would need a rule of its own. |
| Time a lease by the machine's uptime | One machine whose clock leaps would end every export. |
| Believe a count only if the node's wall clock has moved as far | Both clocks come from one counter, so they leap together. |
| **Each node times the leases that it has been told of, for as long as its process runs** | A node shows nothing of the time for which it was paused or stopped. |

Only the last was built.

## The rule

A lease ends no later than the timer of any node that is heard.

A timer starts from what the leader says is left, and so after the lease began. It counts only time that has passed. So it never shows too little, however long any message takes,
and the least of several timers counts no outage twice. A later lease has its own timers. No lease names a voter or an era, and the cluster's time does not move, so outcomes and dates are as they were.

- **A process counts in steps of at most 0.75 s**, and looks at its clock four times a second. A leap or a pause counts as one step, which is under the 1 s by which a timer must differ.
- **A briefing that agrees within that second sets the timer afresh.** A fast clock therefore adds up only while its node is cut off. Heartbeats carry timers only after one went unanswered, or disagreed.
- **The timers go on the leader's next command.** After an election that is the first one with a time, before which no node serves. Later, the heartbeat that brought them waits for it. An old log has no timers, and replays as it did.
- **The leader announces a new lease to the voters before it answers the user.** We first meant to rely on briefings. But those take a round trip, which a power cut just after the grant would cut short.
- **A shortening voids the nodes' counts of the cluster's time.** Suppose that a frozen leader wakes, logs the timers, and dies before it has briefed anybody. Its successor would follow the others' counts, and the lease would lose the freeze twice.
  A new era would have prevented that too, but costs every client a 409.

An export of a named snapshot also goes by the snapshot's timer. `expires_at` stays, since it was right. So if a timer shows that most wall clocks have lost over a minute, a lease that has crossed a gap answers 503 until they are set right.

## Timers that were lost

A model-run review showed two cases that no proof covered. Timers were only in memory, so a process that ran through an outage and ended before it was heard took them with it.
And a voter that held a grant only in its log, as after a power cut at that moment, had no timer for it.

- **A node saves its timers** once a second if a lease has come or gone, or while no briefing agrees with them. A saved timer shows too much and never too little, so it needs no date. Saving all the time would have added a sync each second to a healthy node, and the identity file would have been rewritten with 1,200 leases in it.
- **A voter that has had no briefing for 4 s times the leases in its log.** It may not know that the last entries are committed, so it applies them to a scratch copy of the machine. Such a grant may be dropped and proposed again later,
  so a lease is named by its export and the time of its command. Announcing a lease before it is proposed would not have reached a voter that restarts.

A timer from the log starts up to 5 s late, and a restart loses up to a second or two of counting.

## A leader whose clock leaps

The story for a follower's leap made us try the leader's, which ended every export at once. That bug was older: the cluster's time was an offset from that one clock.
To count the leader's time in short steps too would have lost the sleep of a laptop that runs a whole cluster. To settle the time again within the term would have needed two gaps in one term.
So a leader whose clock moves over 4 s between two looks gives out no more time, and calls an election, after which most voters' counts decide as usual. A shorter leap is believed, and so is a lone voter's.

## What no rule can tell

In each pair below, all disks, clocks and messages are the same in both runs, so any rule answers alike. The export has time left in the first run, and must be served. So it is served in the second, where it has none.
In every second run, most voters lose a day from their wall clocks.

1. **The node is not heard.** In the first run the outage takes a minute, and the node is dead. In the second it takes a day more, and the node's messages are delayed.
2. **The node never had word of the lease.** It is cut off. In the first run the others are frozen with their clocks for a day, and then grant the lease. In the second they grant it, and are then frozen. The node has counted the day in both, and nobody can order it against the grant.
3. **The node's process did not run through the outage.** In the first run the outage takes a minute, and the node's clocks leap by a day while it is paused or stopped. That is one wrong clock, which must cost no export. In the second, its clocks are right.

The rule assumes that a running process's clock goes at about the right rate, as the leader's count always did. One that runs fast while its node is cut off cannot be told from a freeze of all the others, and shortens leases by its error.

## Tests

`meta.TestTimersEndNoLeaseEarlyAndLoseNoProofInAnyOrderOfEvents` runs the real timers through every order of grants, restarts, steps that anybody may miss, and messages that are late, repeated or lost.
With two nodes and two leases it has 995,233 states. It was written along with the code, and found nothing. It has no elections, and we found the double loss above by reading.
The stories in `rigs/whole/leases_test.go` have a voter that is heard at the election, one that is heard after two freezes, two outages with different witnesses, an export node as the witness, and leaps.
