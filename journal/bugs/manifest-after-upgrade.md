# A damaged manifest could cost files at the first start after an upgrade

**Found by** a model's reading of the code.

**How it showed.** A store from before [the note of synced bytes](../damaged-manifest.md) started with a flipped bit in its manifest's last record, and lost the files that only that record named.

**Cause.** Without a note, nothing tells such a record from a torn one, and the store took it for torn.

**Fix.** It takes it for damage, which deletes nothing. Telling the two by the record's shape lost, since a torn write can leave any bytes.

**Cost.** If such an old release lost power in that very write, and was upgraded without another start, the node is rebuilt. A lone node stops, and says to start the old release once.
A manifest that was cut exactly between records still cannot be told from a whole one.

**Test.** `store.TestEveryBadRecordIsDamageWithoutANote`.
