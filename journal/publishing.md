# Putting a copy in place

## The problem

`pull` had three procedures, for a file, a folder and Parquet parts, and each lacked something that another had. Only one followed links, and only one thought of a manifest.
None could finish after a kill without the cluster. If the export had ended meanwhile, the next run deleted the staged files, when the earlier copy was already half gone.

## Options

| Option | Outcome |
|---|---|
| Show the new parts first, and then remove the old | Nothing is lost, but readers see two instants as one table. |
| Build a second folder, and exchange the two | It is atomic for one table. But NFS has no exchange, the folder may be a link or a mount, and other shards are working in it. |
| A link to the current folder | It changes the layout that partners' programs read. |
| **Save a plan, and then carry it out** | Chosen. It needs only renames, and serves any number of files. |

Only the last was built. The plan names each staged file with its length, and a text file also with its CRC. Its steps can be repeated, and by several shards at once, so it needs no lock.
A reader who ignores the manifest can still see a part of a table during the renames, or after a kill among them until the next run.
That proved to be a wrong answer in plain use, so a plan now [exchanges each table's folder](bugs/one-whole-copy.md).

Changes and their copy have one plan. With two, a job could apply and remove the changes of a copy that never followed, and the next changes would start from the wrong base.
The first version dropped a plan if any of its files had gone, which brought just that back. A test showed it. The record of changes is now written before their rename, and proves that step done.

## Cost

Each pull syncs one more small file, and its folder twice more.

## The rules at cluster version 6

A file that you may write but not replace, such as a mount point, is overwritten once the download has been verified and the disk has room.
If a crash interrupts that, the file begins with the words `tidemark pull failed`, and the whole copy stays in `FILE.part` until the next run has put it in place.
If you may not write the folder, the working files are in `~/.cache/tidemark`, and if you may not read the file, only its length is checked afterwards.
