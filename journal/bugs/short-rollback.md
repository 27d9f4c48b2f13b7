# An export node kept rows that a short rollback had undone

**Found by** a model's reading of the code.

**How it showed.** The storage nodes were put back by less than 2 s. The export node noticed nothing, and applied the new history on top of the old.

**Cause.** It had its marks only from the meta leader's briefings, every 2 s, and its rows every 100 ms. So it could hold rows of which it had no mark.

**Fix.** Each answer to an observer ends with the marks of its ranges' voters. A frame's Seq is taken as the frame is sent, and no longer when it is begun, so a leader's mark of a follower covers what that has acknowledged.
A node that stops saves its marks before its observers. Comparing terms with the source would not do, since both histories can use the same ones.

**Cost.** About 50 bytes for each voter in each answer, and one more read of an atomic number for each frame.

**Test.** `whole.TestAnExportNodeNoticesTheRollbackOfAShortRun`.

**What is left.** Marks are saved within a second. An export node that is killed in the second in which its store flushes or takes a seed can have rows from that second and no mark of it.
It then misses a rollback to an image from that same second. A sync before every save of an observer would end that, and was not built.
