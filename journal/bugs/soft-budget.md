# Only the lease is a firm bound

**Found by** a model's reading of the code.

**How it showed.** An unused export with an idle limit of 20 s was active after 48 s, in which the meta leader restarted four times.

**Cause.** The time of an export's last use is only in the leader's memory, and budgets are enforced from reports.

**Fix.** This is open, and no fix has been tried. The last use would have to be replicated, with slack for whatever the old leader had not logged.

**Test.** `whole.TestAnAbandonedExportEndsThoughTheMetaLeaderKeepsChanging`, which is expected to fail. It covers only the idle limit.

**Cost.** None.
