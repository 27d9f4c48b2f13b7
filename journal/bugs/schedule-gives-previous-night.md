# A schedule's name gave the previous night, with 201

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** New instants were refused for a minute while a firing was due. After there was room again, a partner who asked for the schedule waited 9 s, and was given the old snapshot. The schedule fired 55 s later than it could have.

**Cause.** The pause between a schedule's tries doubled after every error, even a refusal that had cost nothing. The export waited for a firing that nobody was attempting, and then went on with whatever was there.

**Fix.** The leader turns a schedule's name into the name of the snapshot for its latest time, before it proposes anything. If that snapshot is due, the export makes a try at it, or joins the one under way, and gets the try's refusal as 429 or 503.
A refusal for lack of room is tried again every second.

Two other ways to an earlier night are closed with it. If the latest snapshot has been deleted, or ended for want of disk, the answer is 410, where it was the one before. And an export that comes up to 2 s before a firing waits for it,
since a partner whose cron line has the schedule's time may have a clock that is slightly ahead.

The zone `./localtime` had passed the ban on the machine's own zone, because the ban compared spellings and the library opens a path.

**What was weighed.** The state machine could have chosen the snapshot, but its old choice must stand for old entries, and it has no time of day.

**Test.** `control.TestASchedulesNameNeverMeansAnEarlierNight`, and the table of refusals in `timetable`.

**Cost.** Deleting a schedule's newest snapshot does not send partners back to the one before. They must ask for that by its own name.
