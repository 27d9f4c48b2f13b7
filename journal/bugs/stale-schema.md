# `Get` read another key after a table was made again

**Found by** a model-run test of the clients.

**How it showed.** A table with a `timestamp` key was deleted, and made again with a `string` key. A client that had used the old table then missed rows that existed,
and got the row of `2027-01-05T08:30:00.000000Z` when it asked for `2027-01-05T09:30:00+01:00`. That lasted until the application restarted.

**Cause.** `Get` turned the key into a query with a definition that it had cached, and that rewrote each value in its normal form. The node accepted the result, so nothing told the client to look again.

**Fix.** The query carries each value's own text, and the node parses it with the present definition. The cached one only routes the read and checks the key's shape, and a key that fails that check is tried again with a fresh definition.

**What was weighed.** Letting the cache expire would only have shortened the time for which answers are wrong.

**Test.** `client.TestAReadNamesTheSameKeyWhateverDefinitionIsCached`.

**Cost.** None.
