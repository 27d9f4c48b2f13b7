# A bare DELETE that is repeated deletes the next table

Closed by [a change of the interface](../callers-declare.md), after this was written. It is what is left of [a held DELETE](delete-held-in-proxy.md) and of [nginx's repeats](nginx-repeats-delete.md), which model-run tests found.

**How it shows.** A DELETE has no `Idempotency-Key` and no `Tidemark-Sent`. Its 204 is lost after it leaves the node. Someone creates the table again, and the client or its proxy repeats the DELETE.

**Why no fix is possible.** Take two runs. In one, a client deletes a table, gets its 204, and deletes the successor on purpose. In the other, the 204 is lost, and the client repeats its request.
The nodes get the same bytes from the same address at the same times in both. The released interface requires the deletion in the first run, so it happens in the second.
A refusal that must be overcome by asking again does not help, because a client that repeats until it is answered asks again in both. Refusing every bare DELETE would stop all programs that follow the released manual.
The same holds for the 404 that a repeat gets while the name is free: it is the right answer to a client that deletes twice.

A copy whose client has gone is different, since nobody sends it again. [That is stopped](delete-held-in-proxy.md), within the limits listed there.

**Test.** `TestARepeatOfABareDeleteSparesTheNextTable`, which is expected to fail.
