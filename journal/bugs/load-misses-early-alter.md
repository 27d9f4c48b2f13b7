# A load missed a change of columns that came as it started

**Found by** a model's reading of the code.

**How it showed.** In a test, a column was dropped and added with another type between the load's first two calls. The input was read by the old type and sent to the new one. A number was then refused, and a timestamp would have been stored as text in another spelling than the file's.

**Cause.** The definition was read before the hidden table existed, and only a hidden table collects changes.

**Fix.** `settleColumns` reads the definition again once the load has begun, and begins afresh if it differs. A column that came back just as it was needs nothing, since the load then equals one that started a moment later.

**An option that lost.** Sending the definition with the request would have the cluster compare it. But that also asks for the table to be created, so a table that was deleted in the same gap would come back.

**Cost.** One more call for each replacement.

**Test.** `load.TestALoadReadsItsInputByTheColumnsOfItsHiddenTable`.
