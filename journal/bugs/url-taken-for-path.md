# A backup to a bucket landed in a local folder

**How it showed.** `backup s3://backups/0109` exited with 0, and `verify` of the same location found a whole backup. The files were in `./s3:`, which a container's job loses when it ends.
`pull -o s3://bucket/lake/` did the same, and its delivery counted as verified.

**The cause.** Both commands create missing folders, and a URL is a valid relative path.

**The rule.** Before any command runs, each of its paths is refused if it has a colon before its first slash, unless that colon is in a time of day or a space follows it. `./` in front says that it is local.
The paths are found from the command's own help: every flag whose value is called a file or a folder, and the arguments of a command whose usage names one. So a new command is covered without being listed.

| Option | Why not |
|---|---|
| A check in `backup` and in `pull` | `ranges rescue`, `node --dir`, `--changes` and every later command have the same trap. |
| Refuse only `scheme://` | `s3:/bucket`, which is what a cleaned path looks like, rclone's `remote:folder` and scp's `host:folder` would still pass. |
| Refuse whatever `url.Parse` gives a scheme | That includes `ledger-2027-01-10T02:00.csv`, which nightly jobs write. |

The message repeats only the part before the colon, since the rest may have a password. `db1:22`, which looks like a time, is still taken for a local name.

**The tests** are `cli.TestALocationThatLooksLikeAURLIsNeverTakenForALocalPath` and `cli.TestALocalPathMayHaveAColon`.

**A model-run tester** backed up to `drive:`, `user@host:`, `minio:9000/bucket` and `s3:2027-backups`, and each filled a local folder. The first rule let any colon pass that came last or before a digit. It now lists the colons that a local name may have.
Trying the new cases on the unmended code ran `bench` from the test binary, which started itself until the machine had no process ids left. The package's `TestMain` now refuses to be run as a command.
