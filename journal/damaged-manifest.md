# Telling a damaged manifest from a torn one

**The problem.** Pebble 2.1.7 takes the first bad record of its manifest for the end of the file, and then deletes every table that the records before it do not name.
That is right after a power cut. But with one flipped bit in the second record, a lone node deleted its whole store, logged nothing and served nothing. `store.MakeRoom` deleted tables on the same trust.
A flipped bit in the options file gave an error that we did not know for damage, so a node exited at every start.

**The rule.** The store notes how much of the manifest it has synced, before Pebble can act on that, and a manifest that cannot be read as far is damaged.
The note is the name of an empty file, so it needs no room on a full disk. A note that lags proves less, but nothing false.

| Option | What it misses |
|---|---|
| Refuse a manifest in which a sound record follows a bad one | A bad last record, a file that is cut at any byte, and a marker that names the previous manifest, which Pebble keeps. It is kept only for a store that has no note yet. |
| Open it read-only, and check that each group of the log has its state | A manifest that lacks only its last flushes, and a compaction's outputs. It also cannot tell a crash in a split or a snapshot from a loss. |
| Move deleted tables to a folder of their own | It deletes nothing, but still serves an older store without a word, and the room comes back late. |

**Other files.** Any error from Pebble's `Open` that is not a refusal by the system now counts as damage, in place of a list of known strings.
The options file holds nothing that a start does not give again, so a bad one is logged and written anew. That keeps a lone node serving, where a rebuild could not.
A log whose replica has neither a state nor a tombstone is logged for as long as that lasts. It cannot be an error in general, since a crash in a split or a snapshot leaves just that.

**Tests.** `store.TestNoDamageToAnyFileLosesARecordOrAFile` flips a bit in and cuts each file at up to 300 places, flips a bit in each byte of its name, and removes it. Without the check, the first flip in the second record loses every row.
`store.TestATornLastRecordIsNotDamage` and `store.TestAPowerCutAtAnyMomentLeavesNoDamage` hold the other side.

**What the tests found.** Pebble does not sync a new manifest's name before it makes the marker. On a file system that may keep a later name without an earlier one, a power cut then looks like damage. The store now syncs the folder in between.

**Cost.** One rename and one sync of the folder for each flush and compaction. It was not measured.
