# An export ended as idle while its partner was being told 429

**Found by** two model-run tests, of whole nights and of exports.

**How it showed.** Stuck connections filled an export's share of a node. The partner asked for bytes twice a second, got 429 each time, and after `idle_s` got 410 `idle`.

**Cause.** Use was noted only by a request's watch, which starts after every limit has been passed.

**Fix.** A request for bytes or pieces that ends in 429 or 503 counts as use, whichever limit refused it. That is noted in one place, once its signature or key has been checked, and only
for an export that the key may see. HEAD and polling still do not count. The stuck connections [also give way](stalled-downloads.md).

**Test.** `api.TestARefusedRequestForBytesCountsAsUse`, at the export's, the key's and the node's limit.

**Cost.** None.
