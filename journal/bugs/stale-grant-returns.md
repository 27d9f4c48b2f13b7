# An outdated list gave back a revoked table

**Found by** a model-run tester. The manual admitted it.

**How it showed.** A program read a key, and another admin revoked `salaries`. The program added `rates` to its list, and sent `PATCH /v1/keys/acme` with neither `If-Match` nor `widen`. It got 200, and the partner exported `salaries` again, 3 times of 3.

**Cause.** [The check for widening](grant-widens-unasked.md) looked only at the grants that the key still had.

**Options.** Requiring `If-Match` on every change would stop programs that only narrow a key or renew it. A record of each table that each key has lost would refuse least, but would be new state that earlier releases have not kept, and that every way of losing a table would have to write.

**Fix.** From cluster version 7, a change that has a list needs `If-Match` or `widen` to give a key a table that it lacks, a later expiry or a higher limit. A key that has never changed, and whose name no other key has had, is exempt, since it has only ever had one listing. The meta group judges this as it applies the change.

**Cost.** A program that adds tables to a key without either gets 400 from its second change on. `keys update` always sent `If-Match`.

**What is left.** An expiry or a limit that comes with no list is set as named. Nothing tells an outdated one from a renewal, so a program that sends back only those needs `If-Match`.

**Tests.** `meta.TestAnOutdatedListGivesBackNoTable` and `meta.TestAnOutdatedListingLoosensNoLimit`.
