# `pull` kept asking with an earlier run's limits

**Found by** a model-run test of the clients.

**How it showed.** A run with `--lease 12h` got no answer. Its key could ask for only eight hours, so the partner dropped the flag. Every later run still asked for twelve, and failed.

**Cause.** A run that finds a request without an answer repeats it with its idempotency key, so that no export is left behind. It repeated the saved limits too, and never gave them up.

**Fix.** If the saved request has no export yet and differs from this run's, the run says so and starts afresh.

**What was weighed.** Repeating the old request first, and starting afresh only if it is refused, leaves no export behind. But if the old request never arrived, the repeat makes a new export with limits that this run was not given.

**Test.** `pull.TestARunAsksWithItsOwnLimits`.

**Cost.** If the old request did arrive, its export stays until it is idle.
