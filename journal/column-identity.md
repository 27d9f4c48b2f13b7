# Telling a backup's column from another of its name

## The problem

`restore --replace` matches columns by name, and must not put a dropped column's values into a later one. Comparing the time of the drop with the backup's instant works only within one cluster, so [a rebuilt one leaked](bugs/restore-forgets-drops.md).

## The design

A column is known by its name and by the last drop of that name before it came. A drop's id is the oracle's ceiling at the time, which version 4 already recorded.
Clusters begin their timestamps at random places, so ids are compared only for equality. Every backup raises the ceiling, so no backup lies between two drops that share an id.

| The table's id and the backup's | `--replace` without `--revive-columns` |
|---|---|
| They are equal. | It restores. |
| They differ, and the table has one. | It refuses. |
| Only the backup has one, and a grant names the column. | It refuses, since the grant may be on the earlier column. |
| Only the backup has one, and no grant names the column. | It restores, and the table takes the id. This is a table that was made by hand for the backup. |

A table that is restored under a free name takes the backup's ids, and so does [a revived column](bugs/standby-keeps-old-drop.md) that this cluster never dropped. The cluster also takes those of tables that it lacks, since drops outlive a table.
A name that is not in use, and has another id than in the backup, [gets one that no backup has](bugs/standby-misses-second-drop.md).
Shards of a backup may ask hours after its instant, so a name keeps as many of its drops as the pins need.

These options lost on paper.

| Option | Why not |
|---|---|
| A random id in every column | A table that was made by hand, or deleted and made again, would refuse every backup. Existing columns have no id. |
| Carrying the times of the drops, and comparing them with the instant | After a second rebuild there are three unrelated clocks. |
| Keeping the ids in the catalog | Every node would hold them, and the upgrade would have to copy them there. Only backups and restores read them. |
| Always asking for `--revive-columns` in another cluster | Operators would learn to pass it every time. |
