# One query of a CSV file got two nights

**Found by** a model-run tester, who had Spark read `books/current/ledger.csv` while `sync` moved the link. It returned 2,468 of Monday's rows and 17,532 of Tuesday's, with no error (2 of 2).

**Cause.** Spark opens the path again for each split, and only a Parquet file's name changed with its rows.

| Option | Outcome |
|---|---|
| Have the manual require `realpath` for one file too | A warning, and no fix. |
| Give text files changing names, and no others | It stops every reader of CSV, even those that are safe: `$TIDEMARK_COPY/ledger.csv`, a followed link, or a program that opens the file once. |
| **Give them changing names, and keep the old one as a hard link** | Built. The manifest's `file` and the manual lead to `ledger/INSTANT-HASH.csv`. |

A table may be named `ledger.csv`, so we first put all such files under `csv/`. The tests' own reader took that folder for a table, as a partner's might. Now only a table with such a name gets another folder, `ledger.csv@`.
A symbolic link would dangle once `rsync` or `cp -a` had copied it alone.

**What is left.** `current/ledger.csv` and `$(realpath current)/ledger.csv` are one name, so the first cannot go while the second stays. A job that gives Spark the first must change its path, as the upgrade step says.

**Cost.** One link and one folder's sync for each table. Where there are no hard links, text takes twice the room. A search of all subfolders finds each file twice.

**Test.** `week.TestATextFilesNameChangesWithItsRowsAndItsAliasDoesNot`.
`week.TestAReaderThatOpensAnAliasTwiceGetsOneNightOrAnError` shows what is left, and is marked as expected to fail.
