# Scheduled instants

## The problem

At production size, instants an hour apart differ in a sixth of their rows, so forty partners with instants of their own share little.
A named snapshot lets them share one, but somebody had to create it each night under a new name and tell them that name. A script that did so
would be a single point of failure outside a cluster that has none.

The choices below were made by reasoning and checked by tests. None of them rests on a measurement of speed.

## Once for each time

| Option | Verdict |
|---|---|
| The state machine evaluates the cron expression | Replicas with different zone data would diverge. |
| The leader records "fired", then pins | A crash between the two loses a night. |
| The leader pins, then records "fired" | A crash between them gives two instants, unless ended snapshots' names are kept for ever. |
| The claim carries the schedule's last time, and the command that finishes the pin compares and advances it | Chosen. A new leader has nothing to recover. |

## Whose clock

Nothing else in the cluster depends on a wall clock, and the fault suite steps single clocks to prove it. With the leader's own clock, one that
ran ahead would take tomorrow's close today, and tomorrow's real one would be skipped as done. So heartbeats carry each node's time of day, and the leader uses the
lower median of at least two. If all the clocks were wrong together and are set back by over three hours, the schedule starts again from the
present, as Vixie cron does.

## The cron library

`netresearch/go-cron` is a maintained fork of `robfig/cron`. Reading its `SpecSchedule.Next` at v0.15.1 showed three things.

- By default a day must match both the day of the month and the weekday, unlike a crontab. `DowOrDom` restores the usual rule.
- It steps by elapsed time, so it returns 02:30 twice when the clocks go back.
- It notices a skipped hour only if the hour jumps by exactly two, which misses changes at midnight and those of half an hour.

So the library runs in UTC, and `timetable` applies the zone. A model that watches the clocks of six awkward zones through a year checks that.
A sixth field for seconds is refused, because `0 2 * * ? *`, which is nightly in AWS's dialect, would silently mean hourly. `@every` gives short intervals instead.

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| A time was missed | Take the latest one late | Skipping it would cost every partner a night. It may have later writes, so it is [exported only on request](bugs/late-night-passes-for-close.md). |
| A partner asks at 02:00:00 | Its request waits for the pin | The pin is a few tenths of a second later. The partner would get 410 or, with a long lease, yesterday's close without a word. |
| A record for each ended snapshot | None if its lease ran out | A schedule for every minute would leave 525,600 a year. The name and the schedule's last time give the same 410. |
| Every minute, with the default lease | Keep 24 | It would otherwise hold 480 instants, and history buckets grow with the square of that. |
| Deleting a scheduled table | Refused | Dropping it from the schedule silently would show only at night, to partners. |
| Deleting a snapshot by the schedule's name | Refused | A retried DELETE would remove a second snapshot. |
