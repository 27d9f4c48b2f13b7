# A dead export node kept an unused export for its whole lease

**Found by** a model-run tester.

**How it showed.** An export was created and never read, and an export node died. With `idle_s` 5 and `--dead-after 10s`, the export still held its history 80 s later.

**Cause.** [An earlier fix](idle-while-503.md) let any silent export node excuse an unused export without limit, since the partner might be asking there for its first byte. The manual gave `--dead-after` as the limit, and a change of the meta leader applied that limit too.

**Fix.** That case is gone, so a node that an export has not used excuses it until `--dead-after`.

No rule can tell a dead node from one that is cut off, as that entry proves. Here the choice is easy, because a partner that has had no byte has no download to lose.

**Cost.** A partner that asks only one cut-off node for its first byte now has 45 minutes by default, as the fault model says, in place of its whole lease.

**Tests.** `control.TestADeadExportNodeDoesNotKeepAnUnusedExportForGood`. One case of `control.TestAnExportIsNotIdleWhileItsNodeCannotServe` had required the endless wait. It still requires that the export outlasts `--dead-after`.
