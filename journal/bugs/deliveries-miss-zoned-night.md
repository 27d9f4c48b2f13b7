# Deliveries missed a night that was named in another time zone

**Found by** a model-run tester.

**How it showed.** A partner pulled `nightly@2027-01-06T02:00:00+01:00`, as in the manual. `deliveries --snapshot` with the same name listed nobody, and so did the schedule's own name.

**Cause.** Only exports turned such a name into UTC, and only while the schedule existed. The query, a deletion and a creation all compared the text.

**Fix.** From cluster version 5, the meta group looks every snapshot up by its own name, which `ownName` works out for present and deleted schedules alike. So a deletion finds the night too, and no new snapshot can take another spelling of its name.
A query of deliveries compares the times. There a schedule's name lists all of its nights. Taking it for the latest one, as an export does, would have listed nobody just after each firing.

**Cost.** None that we know of.

**Test.** `meta.TestANightsTimeMayBeInAnyZoneWhereverItIsNamed`.
