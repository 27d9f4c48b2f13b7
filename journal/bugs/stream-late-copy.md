# A paused node applied a stream's old transactions to a new table

**Found by** a model-run test of the core.

**How it showed.** 384 transactions with idempotency keys and no dates were sent on a stream to a paused node. Each was repeated at another node, and the table was deleted and created again. The first node woke, and committed up to 337 of them into the new table.

**Cause.** A frame was dated when it was read. A plain request is dated by when its socket last received bytes.

**Fix.** The node notices when it has not run for a second. For 3 s afterwards, an undated commit on a stream counts as sent when that pause began.
Asking the socket would not do: it knows only of its last bytes, so one ping late in the pause would make all the frames before it look new.

**Test.** `api.TestAFrameThatWaitedOutAPauseSparesTheTableThatReplacedItsOwn` and `api.TestAPauseAgesOnlyWhatIsReadSoonAfterIt`.

**Cost.** In those 3 s, a new undated commit on a stream gets 409 `conflict` if its table was created again during the pause, or if the pause lasted 90 s. The Go client's commits are dated.
