# The aria2c recipe exited at a 429

**Found by** a model-run test of the clients.

**How it showed.** With 128 downloads of an export open on a node, aria2c got 429 and exited with 22, though the manual said that the recipes ask again.

**Cause.** aria2c retries only 502, 503 and 504.

**Fix.** [The recipe's loop](bug-recipes-tls-drop.md) runs it again, on the next node.

**What was weighed.** Answering 503 would have mended the recipes that partners have copied already, but 429 is the documented answer to too many downloads, and programs go by it.

**Test.** `e2e.TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals`.

**Cost.** None.
