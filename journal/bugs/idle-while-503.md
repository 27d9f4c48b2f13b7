# An export ended as idle while its partner was told 503

**Found by** a model-run test that checked its record of clients' requests against the promises.

**How it showed.** The export node that a partner used was cut off for longer than `idle_s`. The partner asked twice a second, and got 503. When the link was back, it got `410 idle`.

**Cause.** The leader judged by the last report of use, and a node that is cut off can report nothing.

**Fix.** The idle time starts again for as long as a node that the client may be asking cannot serve it. That is a node that is silent, or that says in its heartbeats that it is refusing users.

| The node | Excuses the export |
|---|---|
| It has served the export | Until it is back, or is being removed |
| It is an export node, and the export was made under this leader and has not been used | Likewise, unless it was down when the export was made |
| Any other | Until `--dead-after`, with the same exception |

**What was weighed.** Bounding every case by `--dead-after` would have mended nothing at the default of 30 minutes for `idle_s`. Letting every silent node excuse every export for good would let one dead node switch the idle limit off.

**Test.** `control.TestAnExportIsNotIdleWhileItsNodeCannotServe`.

**Cost.** An export that is abandoned while its node is dead is held until its lease ends, or the node is removed. Any node's death delays other idle ends by `--dead-after`.

**When the cut-off node was the meta leader.** The next leader did not know where an export had been used, so one cut could still end the export of a partner with one URL. The nodes that an export has used are now logged with its counts of bytes.
The node that created it is in its record, and excuses it until its first use. `control.TestANewLeaderKnowsWhichNodeAnExportMayBeAsking` shows both. The cost above now outlasts a failover too.

**What is left, and why.** A partner that moves to a node which is already cut off, and asks only that one, has `--dead-after` and `idle_s` together. No rule can be right here. The rest of the cluster sees a silent node and an unused export, exactly as when the node is dead and the partner has gone.
In that case the export must end, or one dead node would keep every abandoned export's history for its whole lease. We [made that mistake once](dead-export-node-stops-idle.md). A dead node is common, and half an hour of 503 from one new node is not, so the export ends.
`control.TestASilentNodeThatAnExportNeverUsedDoesNotKeepItFromIdling` shows it.

**A second look.** A refused connection shows that a node is dead and not cut off, so a silent node could excuse every export for as long as it did not refuse. But a machine that has lost its power is silent too, and every abandoned export would then keep its history and its place for its whole lease.
Such exports could instead be ended only once their room was needed. That would still end the partner's export at times, and would make the idle limit late as well. We left the rule as it is.

**A proof that no rule can tell.** Take two runs that are the same until node N stops being heard, and in which nobody uses the export at any other node afterwards. In the first, N is cut off and its partner keeps asking it.
In the second, N has lost its power for good and the partner has gone. The other nodes receive exactly the same messages in both, for ever, so they end the export at the same time in both or in neither.
If they end it, the first run has an idle end while its partner is asking. If they do not, the second keeps an abandoned export for its whole lease. N cannot help, since nothing that it sends arrives.
So one of the two promises needs a bound on how long a node may be cut off, and `--dead-after` is already the time after which the cluster takes a silent node for dead.

The proof had an independent, model-run check. It holds, and covers all that is left, since a node that is heard to be refusing users excuses exports for as long as it does so. This is now a limit of [the fault model](../../docs/promises.md#the-fault-model).
