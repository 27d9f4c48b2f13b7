# A container that mounted a table's folder kept an emptied one

**Found by** reading [the design of the exchange](one-whole-copy.md). The manual listed it as a limit.

**How it showed.** `pull` replaced `lake/ledger` by exchanging it for a new folder, and removed the old one. A mount follows the folder and not its name, so from the second night the container saw no files. Some readers take that for an empty table.

| Option | Outcome |
|---|---|
| Leave `incomplete.parquet` in the old folder | The folder must then stay for good, one for each night, since nothing tells whether it is mounted. The container never gets another night. |
| Always change the folder in place, behind the barrier | Every reader fails during the change, and after a kill until the next run. |
| **Exchange, give the original the new parts behind a barrier, and exchange it back** | Built. Readers by path see a whole copy throughout, and the container an error and then the new night. |

**What we nearly missed.** The second folder now holds names that stay valid. A reader that had opened it, and listed it while it was being emptied, would have read a part of the table. So it gets a barrier before it loses a part.
After a kill between the exchanges, a note of the original's inode tells the next run which folder must go back.

**Cost.** Each part takes one more link and one more removal, and each table a second exchange and about eight more syncs. That was not timed.

**Test.** `pull.TestAMountedFolderGetsEachNightEvenAfterAKill`, in which an open handle stands for the mount.
