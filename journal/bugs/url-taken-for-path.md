# A backup to a bucket landed in a local folder

**How it showed.** `backup s3://backups/0109` exited with 0, and `verify` of the same location found a whole backup. The files were in `./s3:`, which a container's job loses when it ends.
`pull -o s3://bucket/lake/` did the same, and its delivery counted as verified.

**The cause.** Both commands create missing folders, and a URL is a valid relative path.

**The rule.** Before any command runs, each of its paths is refused if it has a colon before its first slash, unless a digit or a space follows that colon. `./` in front says that it is local.
The paths are found from the command's own help: every flag whose value is called a file or a folder, and the arguments of a command whose usage names one. So a new command is covered without being listed.

| Option | Why not |
|---|---|
| A check in `backup` and in `pull` | `ranges rescue`, `node --dir`, `--changes` and every later command have the same trap. |
| Refuse only `scheme://` | `s3:/bucket`, which is what a cleaned path looks like, rclone's `remote:folder` and scp's `host:folder` would still pass. |
| Refuse whatever `url.Parse` gives a scheme | That includes `ledger-2027-01-10T02:00.csv`, which nightly jobs write. |

The message repeats only the part before the colon, since the rest may have a password. `remote:2027` is still taken for a local name.

**The tests** are `cli.TestALocationThatLooksLikeAURLIsNeverTakenForALocalPath` and `cli.TestALocalPathMayHaveAColon`.
