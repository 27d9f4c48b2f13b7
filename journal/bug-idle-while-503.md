# An export ended as idle while its partner was told 503

**Found by** a model-run test that checked its record of clients' requests against the promises.

**How it showed.** The export node that a partner used was cut off for longer than `idle_s`. The partner asked twice a second, and got 503. When the link was back, it got `410 idle`.

**Cause.** The leader judged by the last report of use, and a node that is cut off can report nothing.

**Fix.** The idle time starts again for as long as a node that the client may be asking cannot serve it. That is a node that is silent, or that says in its heartbeats that it is refusing users.

| The node | Excuses the export |
|---|---|
| It has served the export under this leader | Until it is back, or is being removed |
| It is an export node, and the export was made under this leader and has not been used | Likewise, unless it was down when the export was made |
| Any other | Until `--dead-after`, with the same exception |

**What was weighed.** Bounding every case by `--dead-after` would have mended nothing at the default of 30 minutes for `idle_s`. Letting every silent node excuse every export for good would let one dead node switch the idle limit off.

**Test.** `control.TestAnExportIsNotIdleWhileItsNodeCannotServe`.

**Cost.** An export that is abandoned while its node is dead is held until its lease ends, or the node is removed. Any node's death delays other idle ends by `--dead-after`.

**What is left.** A partner that keeps to a storage node which the present leader has not seen it use has only `--dead-after` and `idle_s` together.
