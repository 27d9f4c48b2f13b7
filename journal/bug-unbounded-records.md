# One partner could grow the meta group without bound
Still open in part: the records' growth is limited, but they are never removed.

**Found by** a model-run reading of the code.

**How it showed.** Every export leaves a record of about 350 bytes in the meta group for good, so that its URL answers 410 with its reason for ever. Nothing limited how fast a key could create and delete exports,
and an export of a named snapshot needs no pin, so it costs its partner only a request.

**Cause.** `max_exports` bounds a key's active exports, and nothing bounded its ended ones.

**Fix.** A partner may create 10,000 exports at once, and then 10,000 a day. Beyond that it gets 429. The leader checks this before it proposes, and a repeat of a request does not count. A partner can thus add about 3.5 MB a day.

**What was weighed.** Forgetting old records would bound the size. But an export's id follows from its idempotency key, so a repeat of a very old request would then make a new export under the old URL, with newer data.
That is worse than the growth. Ids would first have to include the instant, which would end the URLs that exist.

**Test.** `control.TestAPartnerCannotMakeRecordsOfExportsWithoutLimit`.

**Cost.** A limit that did not exist. Each new meta leader counts afresh, and an admin's exports and named snapshots are not counted.
