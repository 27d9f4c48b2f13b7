# A held-up change of a key granted the next table of a name

**Found by** a model-run tester.

**How it showed.** A proxy held a dated change of a partner's key while its table was deleted and created again. The change then gave the partner the new table. So did the creation of a key, and a change with the key's old tag.

**Cause.** A change was checked only against the history of its key, and the end of a grant changed neither that nor the key's tag.

**Fix.** From cluster version 5, a request that creates or changes a key gets 409 if a table that it names was deleted after it was sent. The same holds for a column that was dropped. The end of a grant changes the key's tag.
Marking the key as changed would not have stopped a request that makes a key, or that gives one the table for the first time.

**Cost.** One record is read for each name in the request.

**Test.** `meta.TestAHeldUpRequestGrantsNoLaterTableOrColumn`.
