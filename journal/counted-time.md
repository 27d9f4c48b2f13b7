# The cluster's time after an outage

## Problem

Leases, the dates of requests and the outcomes of transactions all ran on one clock, which took the length of an outage from the nodes' wall clocks. The two uses want opposite errors: a lease is safe if
an outage is counted too long, and an outcome only if it is counted too short. Each wrong guess got its own patch: [doubts and witnesses](bugs/clock-behind-revives-lease.md), [an epoch](bugs/doubt-never-settled.md),
[a search for the doubts that add up](bugs/second-doubt-ends-new-lease.md), and [outcomes that are kept after a leap](bugs/clock-ahead-forgets-outcomes.md). That came to about 580 lines, two bugs were still open, and several of the patches had caused bugs of their own. `3d4643c` has that design.

## Options

| Option | Against |
|---|---|
| Patch on | The open bug was proved to have no fix within that design. |
| End every lease at a restart of all nodes | It throws away downloads of six hours, which are promised to survive a power cut. |
| Run leases on wall clocks alone | One step of a lone node's clock would end every lease of a healthy cluster. |
| **Count only what nodes counted, and give a lease that has crossed a gap a second test, by most wall clocks** | It assumes that most of those are right. |

## The rule

A new meta leader goes on from the time that most voters have counted to, or else from the log. Unless most voters have kept running and agree, the leases that exist are marked.
A marked lease is served only while most voters' wall clocks are before its expiry, and ends once most are past it. Nothing is adjusted, so an outage cannot cost a later lease anything.

Working it through added five things to that.

**Only a majority's count is followed.** We first meant to follow any node that had counted. But a node that was cut off while the others were frozen is ahead by a stretch after which the cluster ran on. To follow it is to leap over
outcomes that are seconds old, which is what the patch that we wanted to delete was for. Every majority has a voter that worked with the last leader. For the same reason a node sends ranges no time over 4 s beyond the last that it was told.
We had [rejected that](bugs/range-clock-ahead-keeps-orphans.md) for fear of filing an outcome too early. That was a wrong guess: the ten minutes run from the first copy, and no attempt commits without a timestamp, which brings the time.

**A machine's uptime is a count.** So a restart of the processes alone loses no time, whatever the wall clocks say. It still marks the leases, since a virtual machine may have been frozen meanwhile.

**A clock that has gone back has no vote.** If it leaves over a minute more of a lease than the counted time does, it is known to be wrong. Without this, a dead battery would revive every lease, which the old design got right.

**The expiry comes from the median clock.** It used to be only for display, and came from the node that took the request.
At first the earlier of two clocks decided while the third node was down, so one clock that was behind ended every such lease at the next gap. Taking the later would have had the right clocks refuse it for having gone back.
So a node that was heard in this term keeps its say, and an even split gives the lease both expiries. If the wrong clock was ahead, such a lease answers 503 and not 410 after an outage has used it up,
and it is served on if that outage was about as long as the clock's error, or longer.

**Dates skip 90 days at a gap.** A client counts through an outage that the cluster leaves out, so its next copy is dated in the future. That is refused, but if a proxy holds it for about the length of the outage it becomes fresh again,
after the outcome of the client's next try has been dropped. The gap therefore starts an era, and a date that was counted into the gap is too old for good. It costs each client one 409. The skip repeats after 512 gaps, so as to fit in 64 bits.

Schedules go by the median wall clock, and idle limits by the leader's own, so neither changed.

## What no rule can tell

Take a cluster with an export that has an hour left, and let all of its machines lose power. In one run they return after a minute. In the other they return after a day, and every wall clock has lost all but a minute of that.
Disks, clocks, messages and requests are the same in both runs, so any rule answers alike. It must serve in the first, since exports outlive a loss of power. So it serves in the second, a day late.
The same holds for machines that are frozen with all of their clocks, against a run with no freeze.

Now let one voter of three keep a right clock. The second run is then the same as one in which the outage took a minute and that one clock is a day ahead. A rule that refuses in the first lets one wrong clock cost every export, which is promised not to happen.
Nor does it help if that voter kept running, as long as its messages are delayed: the majority must serve without it, and cannot tell it from a dead one.

The proofs had an independent, model-run check, and hold. They leave out a minority that kept running and is heard, whose count proves that a lease has run out. At first we did not use that, for fear that a lease
would have to record whose counts it began under. It need not, if [every node times the leases](lease-timers.md). Lifting the rest needs a source of time outside the cluster.

So the manual states the assumption: most voters' wall clocks are right when a lease is granted and after an outage, and most voters are not frozen with their clocks. If it fails, an export lasts too long or ends early, and its bytes are still those of its instant.
A freeze that no clock sees also starts no era, so a copy that is dated across it, and then held for just as long, could be applied again. Clients [no longer count so far](bugs/late-duplicate.md).

## Tests

The stories in `rigs/whole/leases_test.go` run real nodes with wrong clocks through power cuts. They replace three end-to-end tests that edited the epoch in a node's folder, which no longer exists.
`control.TestANewLeaderSetsTheClock` and `meta.TestALeaseThatHasCrossedAGapGoesByMostWallClocks` have the rule's cases. The tests of the doubts stay, since a log of format 3 must replay as it did.

## Cost

After a restart in which a voter stays away, the time is given out up to 2 s later. A briefing carries the voters' wall clocks. The golden clusters need nodes whose clocks are set back, so their test is now a long one.

## Later

The two expiries let one wrong clock lengthen a lease, so [each voter now has its own](bugs/lease-one-clock.md).

## The rules at cluster version 6

A clock that has gone back by over a minute does not count. If no majority of the clocks agreed when the lease was granted, each is compared with its own reading from then, and `expires_at` is corrected once most agree.
Every node also times the leases that it knows of, so one that ran through the outage ends them on time.

A lease runs on the cluster's own time, which most of the meta group's voters count on through a failover, and which no wall clock moves. That time leaves out an outage in which most of them restart.
So a lease that has crossed such an outage also goes by their wall clocks: its export is served while most are before its `expires_at`, ends once most are past it, and answers 503 otherwise. Set the wrong clocks right to end the 503s.
