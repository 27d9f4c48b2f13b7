# An export node kept rows that a short rollback had undone

**Found by** a model's reading of the code.

**How it showed.** The storage nodes were put back by less than 2 s. The export node noticed nothing, and applied the new history on top of the old.

**Cause.** It had its marks only from the meta leader's briefings, every 2 s, and its rows every 100 ms. So it could hold rows of which it had no mark.

**Fix.** Each answer to an observer ends with the marks of its ranges' voters. A frame's Seq is taken as the frame is sent, and no longer when it is begun, so a leader's mark of a follower covers what that has acknowledged.
A node that stops saves its marks before its observers. Comparing terms with the source would not do, since both histories can use the same ones.

**Cost.** About 50 bytes for each voter in each answer, and one more read of an atomic number for each frame.

**Test.** `whole.TestAnExportNodeNoticesTheRollbackOfAShortRun`.

**A wrong guess.** We took it that marks which are saved within a second can miss only an image from that second. A model-run tester killed an export node just after it had returned and taken a seed, and it then missed a rollback to any time in its absence (seeded-observer-keeps-undone-rows).
A node now asks for the marks before it asks for a seed, and saves those of a source's first answer after a pause at once. That costs a round trip for each seed, and a sync after each pause. The test is `whole.TestAnExportNodeThatIsKilledJustAfterASeedStillShowsARollback`.

**The last two seconds.** An export node that was killed just after a flush or a seed could still have rows and no mark of them. One rule has replaced both of those steps: **an observer's rows reach the store only once the log has their marks.**
A save first syncs any new marks, and a seed is taken only once a member that has applied as far has given its own. That costs an export node at most one sync for each answer that precedes a save, and a storage node nothing.
The tests are in `replica/observer_marks_test.go`.

**A slice stalled at a wrong observer,** where whole exports fell back to a voter. After a mismatch, an export node counted its own observer among the healthy replicas, and shuffled them.
A slice makes the same four choices at every try, and for about one piece in 64 all four were the observer. Now an observer comes first in the first round and last in later ones, on its own node too.
That costs nothing unless there is a mismatch. `export.TestASliceOutlastsAWrongObserver` is the test.

**A model-run tester** pulled slices through restarts of an export node, and all that finished were right. It did not produce a wrong observer on real nodes.
