# Delivering into a partner's lake

## The problem

Partners on a lake read from their own buckets. With a folder as the only target, they had to run `sync` and then an uploader. That needs a disk for three copies, stores every byte again each night,
and has no step at which a bucket's readers move from one copy to the next: a query that lists the files meanwhile finds both copies, or neither.
A Delta table has such a step, and a throwaway shim had shown that stock readers accept a log with just a protocol, a schema and some files.

## The design

| Question | Option | Outcome |
|---|---|---|
| Where files are made | `pull.Stage` into a local folder, and an upload | Not built. It needs a disk, makes one file of any size, and uploads only once the download has ended. |
| | **In memory, from the pieces as they come** | Kept. `pull.Feed` is `pull`'s own transfer, and the Parquet writer is the same. Progress is a record in the bucket, so a job in a fresh container goes on. A kill loses up to three files, where a folder loses a row group. |
| The second night | Deletion vectors, or a merge | Not built. They need reader version 3, which many readers lack, and a compaction. |
| | **The bucket's files are the base, and are cut at the same keys again** | Kept. The cluster sends the cells that differ. A file with the same text stays, so a table that grows at its end stores only that. The price is reading the earlier copy from the bucket. |
| Two writers | A lock with a lease | Not built. After a kill, the next run would wait it out, and safety would rest on clocks. |
| | **A later run takes over, and safety does not depend on that** | Kept. On one machine a file lock keeps the second out, so that cron's runs do not fight. |
| Removing leftovers | By age, as `VACUUM` does | Not built. A slow run's files could go before its commit. |
| | Whatever the log lacks, under the claim | Wrong. A run that has passed its last check of the claim can still commit, if the next one was up to date and so took no version. |
| | **A file's name has the one version that may add it** | Kept. Once that version exists, a file that the latest lacks is dead for good. The model has three runs without any claim, and 169,861 states. It fails if any of the three rules is left out. |
| What names the instant | The commit's `commitInfo` | Not enough: checkpoints drop it, and anybody's later commit hides it. |
| | **Table properties too, with a hash of the files and columns** | Kept. So a comment, a property, a checkpoint or a `VACUUM` of the partner's is no alteration, and a changed row is. |
| Whether a file is intact | Reading it each night | `verify` does. A run compares sizes and ETags from one listing, and reads a file only if its ETag is new, as after a copy of the bucket. |
| Old commits | Deleting them | Not built. A paused run could then create a version again. Readers list from the last checkpoint, so `deltalake` read a tiny table in 184 to 190 ms after 1,100 nights, and in 176 to 179 ms after ten. The log had 6 MB. |
| Bounds in the log | Every column's | Only an integer at the start of the key has them. The protocol cuts strings and rounds times, and a reader that took a bound otherwise would skip rows. The table [must say so](bugs/delta-filters.md). |

All tables' files are stored before any is committed, so tables differ in their instants only between a few requests, or after a kill just then.

## The bucket's library

AWS's own library reads all of its usual variables and files, with profiles, roles and single sign-on. MinIO's is smaller, but was not tried for that reason.
Its uploader is either deprecated or before version 1, so `system/bucket` has its own, of 150 lines. Uploads carry an MD5, since many stores refuse the newer checksums.
A write whose answer was lost is known by a random mark in the object's metadata: comparing bytes would let two writers of the same bytes both win.

The stripped binary grew from 47.7 to 55.0 MB, with the other changes of that day. The library's packages take 1 to 6 ms to start on a busy machine.

## Speed

`TIDEMARK_LONG_TESTS=1 go test ./internal/rigs/week -run '^$' -bench Bucket -benchtime 1x` times `sync` into a bucket beside `sync` into a folder and then `rclone sync`, on [the table of orders](sync.md#speed).
The cluster, SeaweedFS and the command shared 4, 12 and 16 cores of an AMD EPYC for the three sizes, over loopback and in memory. Each cell has two runs, in which the ways took turns.
A third run, the first in order, passed its limit of 240 s while its cores waited for their host, and gave no figures.

| Seconds, as Delta / folder and rclone | 5,000 rows | 1 million | 5 million |
|---|---|---|---|
| First night | 0.15–0.17 / 0.17–0.18 | 1.19–1.28 / 1.47–1.57 | 3.0–4.3 / 3.9–4.9 |
| Nine rows in ten have changed | 0.16–0.17 / 0.19 | 1.44–1.47 / 1.70–1.96 | 3.0–3.8 / 4.1–5.2 |
| 1% were added at the end | 0.17–0.19 / 0.16–0.19 | 0.96–1.26 / 1.59–2.79 | 2.9–3.1 / 4.4–4.9 |
| Up to date | 0.09–0.10 / 0.12 | 0.08–0.13 / 0.15–0.18 | 0.09–0.11 / 0.39 |

So it is 1.1 to 1.7 times as quick on most large nights, and not twice. Both ways take about 20 s of CPU for 5 million rows, with the same Parquet writer, and what is saved is the separate upload.
A file that turns out to be unchanged has been converted by then. Sparing that would mean holding its text, or hashes of its blocks, and was not built.

Cutting a table of under 1 GiB into four files gained no time that these runs can show: a million rows in files of 256 MiB took 1.04–1.24, 1.28–1.59 and 1.08–1.71 s. It is kept for what stays in the bucket.
When 1% was added to 3 million rows of another table, 2.5 MB was stored beside the 253 MB that stayed.

The worst gap was memory. For those 3 million rows the command took 1.2 to 1.4 GB on the first night, where a folder takes 0.86. Keeping a file's row groups apart, and not in one growing buffer, made that 0.8 to 1.0.
**A second night still takes 1.8 to 2.0 GB, against a folder's 1.4.** It holds the earlier files too.

## What was wrong at first

- **A damaged footer ended the process,** since the Parquet library allocates whatever length a list claims. Fuzzing the reader of checkpoints found it, and `parquetfile.Open` now guards copies and changes too.
- **An error whose body was cut** was taken for a final one. The week's proxy cut a 404, and `sync` exited with 1.
- **A claim whose number was taken** gave `target_in_use`. That can be the late request of a run that has died, so it now tries the next number. A test hung once in a way that fits this, and another now forces it.
- **SeaweedFS takes no second write for its first 15 s,** and makes a contended write of one key wait a second. The first test of rival creators took minutes for that.

## Readers

`deltalake` 1.5.0 reads the tables throughout a week of kills and faults, and every type through both of its engines. So do polars 1.44, and DuckDB 1.5 by way of `deltalake`'s dataset.
`sync` reads checkpoints that `deltalake` wrote, and the other way round.
**Spark's Delta reader and DuckDB's own extension were not tried,** since neither is in Debian or conda-forge. Spark does read the same writer's Parquet. Nor has any store but SeaweedFS been tried.
Delta's writer in Spark refuses a column name with a space or one of `,;{}()=` unless the table has column mapping. The protocol does not, so `sync` writes such names as they are.
