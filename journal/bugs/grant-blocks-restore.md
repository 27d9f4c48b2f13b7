# A large grant kept a verified backup from being restored

**Found by** a model-run tester. The nesting was found by a model's reading of the code.

**How it showed.** A grant listed 1,500 names with an ampersand, within its limit of 32 KiB. The backup verified, and the restore failed at its last step because the grant was too long.

**Cause.** The limit counted the values as they were spelt, and Go's encoder writes `&`, `<` and `>` as six bytes each. Likewise, a restore's request nests a grant more deeply than the one that made it, so a deep `json` value passed the limit on nesting.

**Fix.** A node rewrites values that are over the limit in their shortest spelling, and measures them again. That also opens the backups that exist, which a change to the writer alone would not.
The meta group applies the same limit, so counting differently there would have had to wait for a new cluster version.
The Go client no longer adds such escapes to these requests, and the limit on nesting allows for a restore.

**Cost.** None for a slice within the limit.

**Tests.** `TestGrantsAtTheirLimitsAreRestored`.
