# `pull` failed after it had filled a file that it may not read

**Found by** a model-run test of the clients.

**How it showed.** The target belonged to another user, with mode 0622. `pull` overwrote it with the right bytes, and exited with 1. So did every later run, until the export ended.

**Cause.** `pull` reads a target back after it has overwritten it, to notice another writer, and took the refusal to open it for a failed download. The next run reads the target to learn whether the last one had finished, and failed there.

**Fix.** Of such a target only the length is checked, and a run that cannot tell whether it is in place writes it again.

**Test.** `e2e.TestPullTreatsItsTargetAsCpWould`, as a user with few rights.

**Cost.** None.
