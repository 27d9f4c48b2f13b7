# The aria2c recipe exited at a 429

**Found by** a model-run test of the clients.

**How it showed.** With 128 downloads of an export open on a node, aria2c got 429 and exited with 22, though the manual said that the recipes ask again.

**Cause.** aria2c retries only 502, 503 and 504.

**Fix.** [The recipe's loop](bug-recipes-tls-drop.md) runs it again, on the next node. For partners who keep the line that they have copied, a node answers 503 in place of 429 when the `User-Agent` is aria2c's.

**What was weighed.** Answering 503 to everyone would need no look at a header, but 429 is the documented answer to too many downloads, and programs go by it.

**Test.** `e2e.TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals`, and the test of a partner's limits in `api`.

**Cost.** Such a refusal is counted as `unavailable`, not as `busy`.
