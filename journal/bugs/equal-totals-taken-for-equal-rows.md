# Equal totals were taken for equal rows

**Found by** a model-run tester, who read every use of the totals after [a standing copy had served old rows](standing-copy-serves-old-rows.md).

**Cause.** A checksum is a sum of CRC-32s, and one change to a run of consecutive ids often leaves it as it was. So do two slices of regular rows: 16 of 36 pairs of banks with 10,000 like accounts each have equal sums, and all 36 with 100,000.

**The rule.** Totals may prove that rows differ, and never that they are equal. Keeping, skipping or accepting rows takes their versions, their instant and slice, or a strong hash. An export's bytes and checksum stay as they are.

## Two slices of one instant

**How it showed.** A grant went from `bank=1` to `bank=2`. `sync` of the same snapshot said `up_to_date` and kept bank 1's rows, in a folder, PostgreSQL and a bucket, in 6 runs of 6. A resumed `pull` left bank 1's accounts beside bank 2's entries, in 5 of 5.

**Options.**

| | |
|---|---|
| The key's name and revision | A key that is deleted and made again has both again. |
| The recipe's id | It is a plain hash of the grant's conditions, so a partner could test guesses at them. |
| A hash of the whole export | No node has one before it has rendered every piece. |
| **The recipe's id, keyed by the cluster's secret** | It needs nothing stored, and no new cluster version. |

**Fix.** An active export has a `slice_id`. `pull`, the Go client and `sync` keep bytes only if that and the instant are the same, or by [a second proof](#what-that-fix-broke).
`sync` then compares the rows, and publishes nothing if they prove to be the same. So a target of release 0.6 is checked without its `--then` running again. The name of a folder's Parquet file now has its SHA-256 in place of its checksum.

### What that fix broke

Another model-run tester found three regressions, before any release had them.

| How it showed | Cause |
|---|---|
| The Go client refused to renew for a grant with both `where` and `columns`, at 11 of 138 MB, in 3 runs of 3. | Its renewal named the columns, which the first request had not. With hidden conditions that is another recipe. |
| Against nodes of release 0.6, `pull` started from byte 0 at every renewal and never ended, in 2 runs of 2. | They give no `slice_id`. We had counted on one restart, and overlooked a download that is longer than any lease. By reading, nodes with different secrets would have done the same. |
| `sync` exited with 3 on a PostgreSQL target that release 0.6 wrote, once the schedule's latest snapshot had ended. | It needed a `slice_id` even to compare the target with its own record. |

**Fix.** A different or missing `slice_id` proves nothing, so there is now a second proof: one key asked for the same rows and columns, and has the same revision.
The option's flaw above is closed by asking for the earlier export with the present key, since a partner sees no export of a deleted namesake. If the key has changed, the Go client also tries its request without the columns.
Proving the bytes so far by the new export's digests was rejected. The nodes would render all of them again within each lease, and a stream no longer has its bytes.

`sync` compares a PostgreSQL table with its own record without a `slice_id`, and by its hashes if it has them.

**Cost.** Such a renewal makes one more request. A download still starts again if its key has changed and there is no common `slice_id`.
Nodes of release 0.5 give no revision, so against them a grant that changes between two exports shows only in the totals. A table that release 0.6 wrote also has only its totals once its snapshot has ended, but no rows could be fetched then anyway.

**Tests.** `client.TestAnUnchangedKeyProvesOneFileWithoutASliceID`, `e2e.TestAPartnersDownloadGoesOnForAsLongAsItsGrantIsTheSame`, `e2e.TestAPullGoesOnUnderAnExportWithAnotherSliceID` and `week.TestPostgreSQLWithoutHashesHoldsASchedulesLatestAfterThatHasEnded`.

## `sync`'s proof in PostgreSQL

**How it showed.** A partner's trigger skipped updates, and `sync` committed 10,000 old rows under each new snapshot with exit code 0. Rows that were altered by hand passed as `up_to_date`. Each showed in 6 runs of 6.

**Fix.** `sync` adds up a 128-bit hash of each row of the downloaded export, and commits only if PostgreSQL's rows give the same sum. It records that for later runs. A table without that record is compared with the export row by row.
Hashing the rows in order would have needed a sort in PostgreSQL, within the transaction.

**Cost.** The downloaded file is read once more.

## The base of `--changes`

**How it showed.** A copy was edited from `open` to `void` on 10,000 ids, and upstream got the same change. `pull --base --changes` accepted it, and the changes lacked those rows, in 5 runs of 5. Any delivery without a SHA-256 was enough, even one that was never read.

**Fix.** A delivery or a manifest proves a file only by its SHA-256. A file's label still does, since its CRC runs over the whole file and is no sum.
The manual's recipes could have sent a SHA-256. They check only the checksum, though, so `verify --export` would then have passed a weak check off as a strong one.

**Cost.** A plain copy from `curl`, or from `pull --no-sha256` that has lost its label, is no longer a base for changes.

## `sources verify`

**How it showed.** It said "equal" with 10,000 rows different, in 6 runs of 6.

**Fix.** It downloads each table while it reads PostgreSQL's, and compares the sums of their rows' hashes too.

**Cost.** It now reads the cluster's rows. So its snapshot has the usual lease of eight hours in place of ten minutes, and lasts that long if the command is killed.

## The names of parts

**How it showed.** The parts of two slices of one instant had the same names and lengths. A tool that synchronises folders would keep the former slice's, and shards of `pull` would take each other's for one copy. Neither was tried.

**Fix.** From cluster version 7, a measured export's names have 32 bits of a hash of its recipe and the cluster's id in place of its checksum. The slice's id would not do, since it changes with the secret, while names must last as long as their export.
A first try hashed the parts' own hashes. Two tests failed at once, since parts are served by name before the last is listed.

**Cost.** Each such export has four more bytes in the catalog.

## What was left as it is

| Use | Why it stays |
|---|---|
| A piece from an observer or a voter, and a restore's check of its tables | The rows come from a replica at the instant, or from files with a SHA-256. The totals only reject. |
| Cached pieces, `--base`, `--since` and continuous backups | They go by versions or digests. |
| Retiring a range, and looking up the changes since an instant | They go by a count of rows, which is exact. |
| `load`'s recognising a file as an export | A file of an export's length and checksum is at least no cut one, and its rows are loaded as they are. |
| A range's sum of versions | Each timestamp is mixed before it is added. Runs of 1 to 100,000 rows, with one timestamp or with rising ones, gave no two equal sums in two million places, from each of three starts and with each of three steps. |

## Tests

`client.TestEqualTotalsDoNotMakeTwoExportsOneFile`, `week.TestATargetFollowsAGrantWhoseRowsHaveTheSameChecksum`, `week.TestPostgreSQLKeepsNoWrongRowsThatHaveTheRightChecksum`, `e2e.TestChangesAreToldOnlyFromAProvedBase`, `meta.TestSlicesWithEqualTotalsHaveOtherNamesForTheirParts` and `following.TestVerifyFindsADifferenceThatCancelsInTheChecksum`.

`export.TestEveryInstantMatchesTheModel` has two new seeds, in which a run of ids changes between two values that cancel. With a shortcut planted in the cache that keeps a piece whose totals are unchanged, both fail, while four of the older seeds that were tried still pass.
