# A scheduled snapshot that was taken late passed for one that was on time

**Found by** trying the manual's warnings. The manual spoke of lateness only after an outage, when no writes are taken either.

**How it showed.** A slow partner's history left no room for an instant, so the schedule waited while writes went on. The snapshot was then taken under its scheduled name.
A `pull` of that very time exited with 0 in silence, and had a row that was written 8 s later.

**Cause.** The scheduler took a missed time however late it was, and nothing compared `snapshot_time` with the name. A failover, a range without a majority or a full disk had the same effect.

**The rule.** A snapshot is late if it was taken over 5 s after its time, and no export reads a late one unless its request allows for the delay.

| Option | Verdict |
|---|---|
| `pull` prints a note | Nobody reads a cron job's output, and curl, S3 and the Go client would have none. |
| Give schedules room of their own | It ends one cause of five. |
| Skip a night that is late | Partners who would accept a minute's delay lose the night. |
| Give a late snapshot another name | The schedule's own name would still lead to it. |
| A limit for each schedule | Only the partner knows what its copy is for, and the operator's choice would pass for the partner's. |
| The meta group refuses the export, unless it has `max_late_s` | Chosen. Every download, S3 listing, manifest and delivery begins with an export, so one check covers them. |

The delay is the snapshot's time less the time in its name, so it covers every cause, and nights that were taken before the upgrade. A user's own snapshot may have a name of that form, so one whose schedule
is deleted keeps a mark. The earlier snapshot of an export of changes is checked too, since a day's changes would lack what it took in late. A resumed `pull` goes on only under the same `--max-late`.

**Why 5 s.** That is reasoned, and was not measured. The leader notices a time within 0.2 s and gathers requests for 0.15 to 1.2 s, and a whole pin takes 2.5 s at production size. A limit of 2 s could refuse an ordinary night there.
A request can ask for as little as 1 s.

**The clock.** The instant is dated after its cut, so the delay errs on the long side. If too few clocks were known at that moment, the leader used its own, and one that was behind would have hidden any delay.
It now counts on from the time on which the nodes last agreed. That path was found by reading, and has no test of its own.

**Tests.** `control.TestASnapshotThatWaitedForRoomIsLate`, `whole.TestALateSnapshotIsExportedOnlyOnRequestAndSaysSo` and `TestPullTakesALateSnapshotOnlyOnRequest`.
The fault suite's scheduled partner checks that an export is marked exactly if it is late, and is given only on request.

**Cost.** After an outage at night, partners' jobs fail until they pass `--max-late`, so an alert tells the operator. The rule needs cluster version 6.

**A model-run tester** paused two of three nodes across a scheduled time, before `upgrade finish`. Afterwards that snapshot was refused as a file, as parts, as the start of changes, to the `pull` of 0.5, and once its schedule was deleted. Before `upgrade finish` it is exported with no `late_s`, and only the list of snapshots says that it is late.
