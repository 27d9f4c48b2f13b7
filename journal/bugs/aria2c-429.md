# The aria2c recipe exited at a 429

**Found by** a model-run test of the clients.

**How it showed.** With 128 downloads of an export open on a node, aria2c got 429 and exited with 22, though the manual said that the recipes ask again.

**Cause.** aria2c retries only 502, 503 and 504.

**Fix.** [The recipe's loop](recipes-tls-drop.md) runs it again, on the next node. Partners must copy the recipe again.

**What was undone.** For a while a node answered 503 in place of 429 when the `User-Agent` was aria2c's, and the old recipe then held too.
We took that out. It served only old copies of one recipe, and made the answer depend on the caller's name. Answering 503 to everyone would break the programs that go by the documented 429.

**Test.** `e2e.TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals`.

**Cost.** None.
