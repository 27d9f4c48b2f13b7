# Changes

## The problem

To learn what had changed since last night, a partner joined two whole copies. In one trial that took 93 MB of downloads to find 0.6 MB of changes.
Changes must be net, must be right for slices that rows enter and leave, must show nothing hidden, and should cost what has changed.

## Finding them on the nodes

| Option | Outcome |
|---|---|
| Scan both instants, and merge | Two scans, however little has changed. |
| Skip the pieces whose totals are equal | Wrong: a sum of CRCs misses about one swap of two values in ten thousand. It would also gain little, since with a thousandth of the rows changed nearly every piece has one. |
| The log of written keys | It is a cache, which a restart empties. |
| A light pin that keeps only deleted keys | It needs less disk. But without the old values nobody can tell that a row has left a slice, or that only a hidden column has changed. |
| **Read the history's buckets, and count rows** | Chosen. Only this one was built. |

The versions that the earlier pin sees and the later does not are whole [buckets](history-buckets.md), so they can be listed without reading another row. Looking up their keys at the later instant tells updates from deletes.
That leaves inserts, of which the history has no record. But a piece's counts of rows at the two instants are exact, so they say how many inserts there were.
If there were none, or the log of written keys names that many, nothing is scanned. Otherwise, or if over one row in 32 has changed, the later instant is scanned for newer versions, with no text made.

The totals then only check the result: the earlier ones, less the old versions and plus the new, must be the later ones.

**Pieces differ between the instants.** The unit of work therefore runs between two boundaries that both have. Those can be far apart, as when one piece has grown into many ranges.
The totals of a part of a piece then come from a cached copy of that piece. Scanning it for each part would cost the square of the growth. After a change of columns all totals are found in that way, for the columns that both instants have, so that night costs two scans.

**Slices share the work.** Old and new versions go into the same [sorted batches](measured-exports.md#sharing-the-work) as rows do, each under its own values. A slice that finds only an old version of a key has a delete, and one that finds both compares the columns that it shows.
A copy of finished changes could not have been shared, since one slice's upsert is another's delete.

## Holding two instants

Progress releases both, but each by its own sections: an earlier section may span several later ones, and listing its pieces needs all of it. The export ends with the first lease, or when either pin is evicted.
Its `held_bytes` is the sum for the two pins, which counts a version that both see twice. That errs towards ending an export with a budget early.

A schedule's bare name is refused as `since`. It would mean the latest snapshot, and so give no changes and no error, every night.
A replaced table is refused too, since its ranges have no history of the old rows. `pull --changes` works across a replacement.

## From the partner's copy

| Option | Outcome |
|---|---|
| Take the changes from the comparison that `--base` makes | That uses short hashes, tolerates any damage, skips the keys between pieces, and gives up on a piece that has changed much. All of that is harmless for a copy, and wrong for changes. |
| Compare while downloading | It needs a second file and a place in the base in every checkpoint. |
| **Compare the two files afterwards** | Chosen. Only lines that differ are parsed. A kill repeats the comparison from its start, but not the download. |

A missing base is refused, although `--base` alone accepts one. If it meant an empty copy, a mistyped name would lose every delete, with exit code 0.
When the copy replaces its own base, the changes are put in place first. A run that finds them there completes that night even if the export has ended, since a newer copy's changes would overwrite some that nobody has applied.

## Times

These are single runs of `BenchmarkChanges`, with `pull`, one storage node and one export node on three cores of a busy machine. The changes are spread evenly, which is the worst case, and about a fifth are deletes and inserts.
Each cell has the seconds that `pull` took, and then the export node's CPU seconds, of which about 0.03 are its idling.

| Rows changed | None | 0.1% | 1% | 10% | All | A cold whole copy |
|---|--:|--:|--:|--:|--:|--:|
| `--since`, ledger of 4.6 MB | 0.07, 0.03 | 0.28, 0.04 | 0.29, 0.04 | 0.09, 0.05 | 0.11, 0.14 | 0.05, 0.07 |
| `--since`, ledger of 462 MB | 0.27, 0.06 | 0.35, 0.09 | 0.22, 0.28 | 0.97, 1.7 | 5.8, 10.1 | 2.2, 4.2 |
| `--since`, `orders` of 128 MB | 0.07, 0.03 | 0.29, 0.07 | 0.10, 0.10 | 0.32, 0.52 | 2.8, 5.2 | 1.6, 2.9 |

So changes cost the node less than a whole copy until a quarter to a half of the rows have changed. With all changed they cost about twice as much, since each row is measured three times and then rendered.

On the large ledger, `--changes` added 0.4 to 0.9 s of the partner's CPU to `--base` with up to a tenth changed. With all changed it added 5.6 s, nearly all on one core. Parsing on several cores would shorten that.

In one further trial, three storage and three export nodes took skewed transactions throughout, and the table grew 150 times between the snapshots, on scattered keys.
Two export nodes, a storage node and `pull` itself were killed. Both ways gave the same bytes, for the table and for two slices.

## Changes replaced the copy

Adding `--since` to the nightly command put the changes in the place of the copy to which they applied. Now changes replace only what is itself changes, which `pull` tells from the first column, and in a folder from the manifest too.
A warning would have come too late in a cron job. One CSV or Parquet file of a table whose own first column is `_op` still passed for changes, until [a record](bugs/copy-taken-for-changes.md) took the place of that test.
