# A backup reported success for instants that could not be restored whole

**Who found them.** A model-run tester of release 0.6. Each showed in 3 of 3 runs.

**The rule.** A backup reports success only for an instant that can be restored, whole, and from the cluster that it began with.

## A lost file

A table's whole copy was deleted under a running backup. It reported 62 more rounds, and the newest could not be restored. Each round checked only the manifest and the last entry.

| Option | Why not |
|---|---|
| Ask for the size of each needed file | A hundred tables with 10,000 rounds of changes would take a million requests. A listing takes a thousand. |
| Check inside each round | A long chain would delay the round, and leave a gap. |
| Keep the list of files in memory | It would not notice a lost or damaged entry. |
| Exit | The backup can mend itself, and should. |
| **Read the chain and list its files beside the rounds** | Chosen. |

A round waits a quarter of its interval for that audit, and at most a second. Otherwise a later round takes the findings. Tables that have lost a file are copied whole, and a lost entry counts for all of them.
Damage that keeps a file's size shows only if the file is read, so an audit also reads some at random.

**The cost** is at most 20 entries and 256 KiB read a second, on average, and a listing for each audit. With 10,000 entries to a chain, a loss can go unseen for 8 minutes. Damage in a backup of terabytes is unlikely to be sampled, and still needs `verify`.

## A round without its table

The answer to a round's request was lost, and the only table was deleted. The repeat described a cluster without tables, under the time from before the deletion.
The deletion had dropped the pin with its settings, and the node took that for a snapshot with only sources. It now describes the present only if this very request took the snapshot, and no table has gone meanwhile. Otherwise the command begins another round.

## A clone

A clone's backup took over the original's location, and a restore gave the clone's rows. The manifest names the cluster by an id that clones inherit.
Each entry now has the name that nodes give to clients, which changes with a clone or a move. A run checks it as it takes over, and before each entry, since a client follows its addresses to a cluster that has moved.

Nothing tells a move from a clone, so the operator says it, with `--moved-to NAME`. A flag without the name would stay in a unit file, and switch the guard off for good.
Entries of release 0.6 have no name. Only the cluster that they are of has heard of their last round, so that is the test. If `tidemark backups delete` has made it forget, the flag is needed once.

## A missing source

`backup` exited with 0 while a source was in its first copy, and no command said that partners had lost their grants on its tables.
It now saves the rest, and exits with 1. Those grants are listed as withheld, and `verify` prints that list too. A continuous backup goes on, but tells the cluster only of instants that lack no source, so its alert fires.
A restore of a backup of one instant still succeeds and names what is missing, since that may be all that is left.

I missed three things, which a second model-run tester found (3 of 3 runs, and the last by reasoning). `verify` listed one span across the instants that lacked a source, and now begins another and names it.
A restore of such an instant exited with 0, and now needs `--tables`, if the backup has had a whole one. And pruning would have taken the source's last instant, which now stays until the source is back, so the backup grows meanwhile.

## Another cluster's unfinished backup

That tester also ran `backup` without `--name` on the folder of a lost cluster's unfinished backup. It deleted 4 of 4 parts, and exited with 0 (3 of 3 runs). Only a run with `--name` asked whether this cluster had ended the instant. Now every run does.

## The tests

They are `TestALostOrDamagedFileIsStoredAgain`, `TestARoundThatHasLostItsOnlyTableIsNoInstantWithoutTables`, `TestACloneGoesOnWithABackupOnlyIfItIsNamed`, `TestABackupThatLacksASourceIsNoSuccess` and `TestAnotherClusterLeavesAnUnfinishedBackupAlone` in `backups`, `backup.TestTheLastInstantOfAMissingSourceIsNotPruned` and `backup.TestAnEntryOfRelease06IsOfTheClusterThatHasHeardOfItsRound`.
