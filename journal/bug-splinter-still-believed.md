# An old copy of the first node can still make sound nodes give up their data

Still open.

**Found by** a model-run test of the fix for [an old copy of the first node](bug-founder-old-copy.md).

**How it shows.** The first node is copied while it is the only storage node. The cluster grows to three, and that node is restored from the copy.

| Case | What happens |
|---|---|
| The copy knows an export node, and starts 6 s before the others | In 4 runs of 4, sound nodes set their data aside, joined the copy, and answered 404 for acknowledged rows. Stopping the copy and restarting the rest left 503 everywhere, and once no data that was set aside. |
| The first node's id has since been replaced or removed, and the others run throughout | In 4 runs of 8 the copy served old rows and took writes. At their next restart, sound nodes believed that they had been given up. |

A copy that was made after the growth is noticed and rebuilt.

**Cause, from reading.** The export node is in the copy's list of members, so it admits the copy, and probably passes the sound nodes' heartbeats on to it. The checks for a forgotten run cover only present members, so they miss an id that has left.
Both cases end with a node believing that it is a stranger, on the word of a meta leader whose catalog never had it.

**What is left to try.** No fix has been tried yet. A node should not believe a leader whose id it saw leave, or whose list of members its own has outgrown, either at its start or at a heartbeat.

**Test.** `TestSoundNodesKeepTheirDataBesideAnOldFounderThatKnowsAnExportNode`, which is expected to fail. Its script has the other modes.
