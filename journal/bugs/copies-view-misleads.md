# The view of the night's copies misleads

**Open.** Model-run testers **found** these.

**A slice counts as delivered.** A partner that may take a whole table pulls one column of none of its 1,000 rows. `tidemark copies`, `GET /v1/copies` and the metric then say `delivered` (2 of 2). So one spot check silences the alerts for a night whose real job failed.

The view counts any verified export by its key, snapshot and table, and ignores the partner's own columns and conditions. A partner that always takes its own slice needs some other answer than `missing`.

These were seen on the status page in a browser, and their causes have not been traced.

- After an outage, a late snapshot refuses every partner, but the page says "healthy" and "not begun".
- A pull that was killed reads "pulling" until its idle limit.
- After a cancel and a fresh start, the card adds both attempts, and shows a red "repeating".
- "Will miss its lease" is shown for a pull of a snapshot that renews itself, and the manual's advice to cancel it then ends that pull.
- An expired key reads "missing", and the time that is left goes by the browser's clock.

**Tests.** `monitoring.TestASliceOfThePartnersOwnChoosingIsNotTheNightsCopy` is marked as expected to fail. The page's faults have no test yet.
