# A restart left a dropped column's values in the log

**Found by** a model-run tester.

**How it showed.** A column is dropped, its table is deleted or replaced, and the node restarts within two minutes. All the values were still in the Raft log's files five minutes later.

**Cause.** The wish to wipe the log is kept in memory. A start renewed it only for a drop in a table that still had its name.

**Fix.** A table that is closing counts too, and so does any that has gone unseen, since nothing says what it dropped. That also covers a node that was down throughout, which saving the wish would not.

**Test.** `heartbeat.TestATableThatWentUnseenMayHaveDroppedAColumn`.

**Cost.** In a cluster that has ever deleted or replaced a table, each node rewrites its log's files once, two minutes after it starts.
