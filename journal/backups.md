# Backing up and restoring a cluster

## The problem

The manual had a script that pulled each table of a snapshot. A model-run trial as an operator found that it saved no keys, grants or schedules, and that its restore went through transactions:
133 CPU seconds for each GB, from one process, one table at a time. A new cluster also meant a new public key for every partner.

## The design

**A part is the pieces that begin in one stretch of an export.** The pin's totals fix the number of stretches, so machines agree on the parts without a word, and no piece is fetched twice.
Each part has the size that a load wants, and is sent to one as it stands. A receipt follows each file. Whoever finds all receipts checks that the parts make the export's length, rows and checksum, and writes the manifest.

**A backup's state is in its folder, and a restore's is in the cluster.** The manifest's hash is the restore's id, by which any machine finds the loads and the parts that they have. So the folder may be read-only.

**One command of the meta group ends a restore.** It names every table and adds the keys, or does nothing.

**A cluster is new if no table had ever had a name when the restore began.** "Has no tables" would bring a revoked key back into a cluster whose tables were deleted.
Judging at the end would lose the keys if an application created a table during a restore of hours. Such a cluster's own signing key is replaced: anyone who asks for the public key makes it draw one.

These options lost on paper, and were not built.

| Option | Why not |
|---|---|
| Parquet parts | The nodes take NDJSON, so the restoring machines would have to render every row. A 5 TB table would also be measured before its first part was listed. |
| One `.zst` file for each table, as `pull` writes | Machines cannot share it. |
| Exporting all tables in one batch | A thousand tables on eight machines would need 8,000 places, of 2,048. A run has 16 exports at most. |
| Finishing each table's load in turn | A failure leaves tables of two instants. |
| Hashing every file before the first is sent | It reads 5 TB twice, and the last step is atomic anyway. Sizes are checked first, and each hash just before its file is sent. |
| A new backup taking the place of one in the same folder | After a disaster, the nightly job would put the empty cluster over the only backup. |
| Refusing `--replace` once columns have changed | The table would have to be deleted, which ends its grants. |
| Encrypting `keys.json` with the cluster's secret | The secret may be lost with the cluster, and the rows beside the file are as sensitive. |

## What was wrong at first

- **The node listed the tables, and then asked for a snapshot of them.** With eight shards, a node lost and tables coming and going, 3 of 100 seeds failed, because two shards asked for one name with different lists.
  The same cause was worse alone: a table that was created before the cut was missed, so the backup had half of a transaction (`whole.TestABackupHasATableThatWasCreatedJustBeforeItsInstant`).
  Now the meta group grants the snapshot only if the pin has every table, and otherwise the pin begins again.
- **That starved it.** While about 20 tables were created each second, 5 of 6 backups had no instant after 15 s. Changes to the set of tables now wait up to 2 s for such a pin, and 6 of 6 took 0.4 to 0.7 s.
- **Two shards could finish together with different keys,** and leave the manifest of one beside the keys of the other. This was found by reading. Both now take the keys from the plan on disk.

Later, 2 of the same 100 seeds failed by a fault of the test. Its clients took the 409 for deleting a table that the backup held for an undocumented answer. They now repeat such a deletion, which must succeed once the backup has ended.

Grants are known only as they are now. If a column was dropped and added again after the instant, a grant on the new one would show a partner the old one's values after a restore.
So the call refuses a snapshot if a table that has such a grant has changed since, and the command takes another. With `--name`, the operator must choose another.

That missed the same leak through `--replace`, which matched columns by name alone. Leaving such a column null would keep a backup from undoing a mistaken drop, so the restore is refused until it has `--revive-columns`.
Only the cluster that took a backup can tell that a drop came before it. Any other asks for the flag if it has ever dropped a column of that name.

## Measurements

`go test ./internal/rigs/e2e -run xx -bench 'BenchmarkBackup$' -benchtime 1x`, three times. Three storage nodes, an export node and the command shared eight cores of a busy machine, with no live load. CPU is in seconds for each GB of NDJSON.

| | 1.0 GB of the ledger | 1.4 GB of orders |
|---|--:|--:|
| Files | 0.32 to 0.34 GB | 0.44 GB |
| Backup, s | 1.9, 2.2, 2.3 | 2.4, 2.4, 2.9 |
| Its CPU on the nodes | 9.4, 10.7, 7.0 | 8.4, 8.5, 10.8 |
| Its CPU in the command | 2.4, 3.8, 8.2 | 2.2, 2.3, 2.8 |
| Restore, s | 2.2, 2.8, 2.0 | 3.2, 3.5, 4.0 |
| Its CPU in all, for four copies | 13.9, 18.2, 12.7 | 15.7, 16.5, 19.8 |
| Of that, in the command | 2.6, 3.2, 2.4 | 2.7, 2.8, 3.3 |

In the run with 8.2, the smaller files suggest that the client took its link for slow, and compressed the rows itself.
Three tables of 100 rows take 0.2 s to back up and 0.05 s to restore. A thousand take 9.2 to 10.9 s and 2.6 to 2.7 s, or 3.3 s (one run) to replace.

Nothing near 5 TB was run. By arithmetic it is 37,000 parts, a manifest of about 10 MB, and 18 to 28 core-hours to restore, of which about 4 are in the commands.

## Waiting in silence

On full disks a backup waited for minutes without a word. It was within its `--retry-for` of ten minutes, and only the progress bar, which needs a terminal, showed the cause. So it was with `restore` and `pull`, and `load` never showed it.
Printing each failed attempt would have made cron send mail about every election. So these commands speak once one call has stood still for a sixtieth of `--retry-for`, and then once a minute.

Nor did `--retry-for` bound a wait in which the cluster kept answering that an export was preparing, or that a part was not stored yet. It now counts from the last change of the export's progress, or the last step of any of the call's parts.
At first only a new highest figure counted. But a node that takes a measurement over counts from zero, so `pull` gave up while that node was scanning steadily.
The default of 30 s would have failed slices that only wait their turn, so it becomes an hour there.

## What is left

- The snapshot holds all old row versions until the backup ends, where a download releases them as it goes.
- The definitions go in one request and the keys in another, each of up to 48 MiB. A proxy may allow less.
- If the answer to the last step is lost and the cluster stays out of reach, the command can say only that all tables were restored or none.
