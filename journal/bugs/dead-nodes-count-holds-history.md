# A count whose node died held history for eight hours

**Found by** a model-run test of the fixes to pins and leases.

**How it showed.** A node was killed 80 ms into `POST /v1/tables/T/count`. An export that nobody knew of stayed active, and held the table's history. Counts also took places under `--max-exports` for a moment, so real exports got 429.

**Cause.** A count made an export and then ended it, and relied on a short idle limit if that failed. But an export does not end as idle while the node that made it is away.

**Fix.** The meta group answers a count from the pin's totals, and keeps nothing. So there is no export to end, no place is taken, and a writer's counts leave no records.

**What was weighed.** A short lease would have ended the export, and a flag on it would have freed the place. Making no export needs neither.

**Test.** `meta.TestACountLeavesNoExportAndNoPin`.

**Cost.** The audit line of a count names no export.
