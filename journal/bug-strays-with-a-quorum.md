# Two nodes that joined a splinter can stop the real cluster

Still open.

**Found by** a model-run test of the fix for [one such node](bug-stray-newcomer-stops-real-cluster.md).

**How it shows.** The first node runs on its old copy by mistake, and two new nodes join it. It gets its real disk back. When the two are started again they serve the copy's rows, and put the real nodes in doubt. No data is moved or deleted.

**Cause.** Each side is a majority of its own list, and has seen a run of the first node that the other lacks. The evidence is the same both ways.

**What was tried.** Accusing only the first node left the real cluster down too. Accusing only while serving mended the case of one new node, but [let a larger splinter serve](bug-stray-newcomer-stops-real-cluster.md). So one new node can still put the real first node in doubt, and the others may then answer 503 until it is restarted.

**What is left to try.** The real folder has a gap that begins later than the copy's did, so the accused could show that it had run on before the accuser joined.

**Test.** `TestNodesThatJoinedASplinterSpareTheRealCluster`, which is expected to fail.
