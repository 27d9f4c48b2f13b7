# Who has last night's copy

## The problem

The status page listed each partner's last request. A partner that never came had no row, or the green mark of an earlier night. A second table hid a failed first.
Among the exports, one that was cancelled read `released`, like a good one, and a download that kept starting over read `sent`, with a full bar. No metric named a partner.

All of these come from starting with what partners did. The view now starts with what they are owed.

## The rule

Each partner is owed each table of a schedule that its key may take, from the snapshot for the schedule's latest time. Only a verified export of that table and snapshot, by that key, settles it.
A partner has the state of its worst table. A table that is not begun ranks as better than one that is pulling, or a partner that takes its tables in turn would be missing all night.
The latest time comes from the timetable, and not from the last snapshot, or an overdue schedule would keep yesterday's green marks.

| Who is expected | Against |
|---|---|
| Those that came on earlier nights | A new partner that never comes has no row, and one that stays away is forgotten. |
| A list on each schedule | It is a new stored format, and a second list to keep in step with the grants. |
| **Every key that may take a table** | A partner that leaves a granted table, or one of two schedules, unused is always missing there. |

The cluster counts bytes sent, and does not know which. So `repeating` says only that more has been sent than the file has. A good download with a few repeated pieces can show it just before its end. It counts as pulling.

## When to alert

Every partner is missing just after the snapshot, and a schedule has no deadline for partners. An alert at the end of the lease would come too late to help, and never if the lease outlasts the interval.
So a gauge gives the part that has gone of the time until the lease ends or the next snapshot is due. A partner that is missing at half raises a ticket.
One that is not delivered at nine tenths raises a page, which also catches one that swings between pulling and failed.

## An independent check

A model-run check, independent of the code's author, took two nights a minute apart on the packaged build, with twelve partners, Chromium and Prometheus 2.42. One storage node of three was dead for most of the second night.

| The partner | The status page and the metric | Alerts |
|---|---|---|
| Never came, came only the night before, or pulled without the snapshot | Missing, not begun | Both |
| Failed its first table, and took its second | Missing, with one table failed and one delivered | Both |
| Had its export cancelled, or ended it after a failed check | Missing, failed | Both |
| Kept downloading the same first fifth | Pulling, and repeating | `CopyUnfinished`, and `CopyMissing` once its lease had ended |
| Kept making new exports | Pulling and missing by turns | `CopyUnfinished`; `CopyMissing` came and went |
| Finished | Delivered | None |

`tidemark exports` still showed a cancelled export as `released`, like a good one, and now has a column for the copy.
`CopyUnfinished` had `for: 2m`. So with the default lease it could never fire for a schedule of 20 minutes or less, whose last tenth is no longer than that. It now has none, and `deploy/alerts_test.yml` fails with the old rule.
`promtool` then ran all 25 rules on the series of two real scrapes, in 30 cases. None fired while the figures were sound, and each fired once those that it watches were altered.

A link that dropped after every 700 kB made good copies send 1.2 to 1.8 times their size, with a killed run among them, so those pass for repeating before they end.

## The cost

Nothing is stored. Each answer reads the deliveries, 500 at a time, back to the oldest of the schedules' latest times, and one page more. A night of 600 partners with two tables is three pages, and one answer for it took 14 ms through the Go client on a crowded machine.
A monthly schedule beside an hourly one makes that a month of hourly deliveries, which may not fit in a scrape. A gauge and an alert say so. An index by snapshot would end that, and is a new format.
