# One far expiry stopped backups and the list of keys

**Found by** a model-run tester.

**How it showed.** A key was set to expire at the end of 9999 in a zone west of UTC. From then on, `keys`, `keys delete` and `backup` failed.

**Cause.** Answers give times in UTC, where that one is in the year 10000, which RFC 3339 cannot hold.

**Fix.** An answer gives the nearest time that it can hold, for a key and for its old secrets. Refusing such a time would not have mended the keys that have one, and whoever types it means "never".

**Cost.** None.

**Test.** `api.TestAKeyThatExpiresAfterTheYear9999IsListedAndBackedUp`.
