# A key could be given a name that no table can have

**Found by** a model-run tester.

**How it showed.** A partner's key with `"tables":[""]`, as from a script's unset variable, was created with 201. So was one with `"ledger, notes"` as a single name. Neither opened anything.

**Cause.** A key may name a table that does not exist yet, so its list was not checked at all.

**Fix.** Creating or changing a key checks each name by the rule for tables. A listing's `NAME (deleted)` can still be sent back. A restore checks nothing, so that old backups open whole.

**Test.** `api.TestBadBodiesNameTheCause`.
