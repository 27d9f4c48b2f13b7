# Several requests ignored their dates

**Found by** a model-run tester.

**How it showed.** A `POST /v1/exports` that had been held for 95 s made an export that nobody knew of, which kept its table from being deleted. A split was taken late too.
Requests for keys, loads, snapshots, schedules, exports and splits, all dated before their table was deleted and created again, acted on the new table.

**Cause.** Each kind of request checked its date by itself. Exports and splits did not at all, and only transactions and changes of columns compared it with their table's creation.

**Fix.** `meta/late.go` has both checks, and all of those requests use them, after the search for a repeat. For an admin's changes that needs cluster version 5.
Exports and splits are checked by their node, since a date in each claim would have changed the log's format to save only the time of one call to the meta leader.

**Cost.** None to speak of.

**Tests.** `TestARequestThatWasHeldUpDoesNothingToALaterTable` and `api.TestAnExportOrASplitThatIsOverdueIsNotMade`.
