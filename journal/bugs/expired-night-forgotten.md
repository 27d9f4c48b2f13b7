# An expired night was forgotten with its schedule

**Found by** a model-run tester.

**How it showed.** A scheduled snapshot's lease ran out, and it answered 410. The admin then changed the schedule as the manual says, by deleting and creating it. That night now answered 404, and `pull` exited with 1 in place of 3.
While no schedule had the name, an admin could even create a snapshot with the night's name, so a partner that asked for that night got newer rows.

**Cause.** Such an end leaves no record, since a schedule may fire every second. It was inferred from the present schedule's creation and latest time, which a deletion threw away.

**Fix.** From cluster version 5, a deleted schedule that has fired stays in the store, under its name and latest time. One function finds the schedule, present or deleted, whose span has a name's time. It gives both the 410 and the tables that say which partners may be told.
That also covers a night that was ended as a schedule's 25th, or that has left the ring of evictions. A schedule that is created again runs from its predecessor's last night at the earliest, so clocks that have gone back cannot take a night twice.

A record for each night would have been simpler, but grows without any admin's change.

**Cost.** One small record for each deletion of a schedule, beside the record that the deletion already leaves. Nothing is known of schedules that were deleted before the upgrade.

**Tests.** `meta.TestANightStaysExpiredWhenItsScheduleIsChanged` and `meta.TestAScheduleThatIsMadeAgainUnderSlowClocksRepeatsNoNight`.
