# An export got 404 because another table was deleted

**Found by** two model-run tests, one of exports and one that checked its record of clients' requests.

**How it showed.** A snapshot of two tables was waiting for its instant when one of them was deleted. Every export of the other table that was waiting too got 404 `table_not_found`, which clients take as final.

**Cause.** Requests share an instant if the first one's tables cover theirs. When the pin failed, all of them were given its error. A dead range in the other table failed them in the same way, with 503.

**Fix.** A failure goes only to the requests that need all of the pin's tables. The others go back to the head of the queue, and get a pin, or a failure, of their own.

**What was weighed.** Finding the table at fault would save those a second try, but not every failure names one. Each return to the queue is for fewer tables, so it ends.

**Test.** `control.TestAPinThatFailsForOneTableFailsNoExportOfAnother`.

**Cost.** None.
