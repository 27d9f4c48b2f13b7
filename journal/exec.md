# A command reads only a whole, verified copy

**The rule.** `pull --exec` starts its command only once the whole copy is verified in a file, and fails if any stage of the command fails.

**The problem.** A program that reads `pull -o -` cannot see the exit code of `pull`, and the death of a pipe's writer looks like the end of the data.
[A marker and a guard process](bugs/killed-zstd-stream.md) cover most deaths. If both processes died, a reader could take a part of a table for all of it.

**No rule can tell on a pipe.** The reader sees only some bytes and then the end. The interface fixes the bytes of a whole export. A CSV of one column that is cut after a line, or inside a
number, is also the whole export of another table, and no bytes at all are the whole NDJSON of an empty table. SIGKILL can come before any write, or between any two, and lets the process do nothing more.
So the reader of a killed stream and the reader of that other table see the same, and must do the same. This is a limit of pipes, and the manual states it once.
The proof had an independent, model-run check. It holds, and covers wider CSVs too where a row's last value is longer than one atomic write. A cut earlier in a row leaves too few fields, which only a lax reader takes.

## When the command starts

| Option | Result |
|---|---|
| A Unix socket that has one byte unread at the writer's end | Releases 0.4 and 0.5. Linux fails the reader's `read` with `ECONNRESET` however `pull` ends. But the error stops at the first program, and Perl's usual loop takes it for the end: `perl -ne ... > new && mv ...` published 18,945 of 60,000 rows. |
| A loopback TCP connection with `SO_LINGER` of zero | It would work on macOS too. But it needs a port, and any local user could connect to that first. Not built. |
| A second process that holds the command's pipes open, and kills their readers | Release 0.5, in 470 lines. [Three rounds of testing](bugs/filter-loses-marker.md) each found new gaps. It missed readers behind `ssh`, `sudo` or a socket, and filters of another user, and it [killed scripts that were cleaning up](bugs/guard-kills-shell.md). |
| Verifying a temporary file first | **Chosen.** No program runs before the copy is whole, and none depends on `pull` afterwards, so there is nothing to tell. It holds on macOS too. |

The wrong guess was to pass over the last option in 0.4, because it "needs room for the table". That is still its price, and loading no longer overlaps downloading. `-o -` still streams.

The file is made with `O_TMPFILE` and mode 0600, so it never has a name, and no kill leaves it behind. Elsewhere it is unlinked before its first byte. A plain copy that cannot fit is refused before the download.

## When the command has failed

`sh -c` reports only a pipeline's last program. `iconv | gzip > new && mv ...` stopped at a euro sign, and replaced last night's copy with 100 of 300 rows. `pull` exited with 0, and the delivery was verified.

| Option | Result |
|---|---|
| `pipefail` where `/bin/sh` has it | dash 0.5.12, the `/bin/sh` of Debian 12, does not. The rule would lapse there in silence. |
| `pipefail`, with bash in place of such a shell, and a refusal if there is no bash | **Chosen.** `xpg_echo` keeps dash's `echo`. bash's POSIX mode was passed over, since with that option its `echo` prints `-n`. |
| `-e` as well | **Chosen.** With `pipefail` alone, `iconv \| gzip > new; mv ...` still publishes, and exits with 0. The price is that a script must test the failures that it expects, such as that of a `grep` which finds nothing. |
| A shell interpreter inside `pull` | It could stop a reader whose filter has failed. But it would be another dialect of the shell, and killing readers is the guard again. Not built. |
| Running a pipeline's programs in turn, through files | It needs a parser, and `yes \| ...` would fill the disk. Not built. |

**A filter that fails in front of `psql`** still gives it an ordinary end, by the argument above, and `psql` commits. `pull` then fails, and the delivery is not verified, but the rows are in. So the manual's recipes filter into a file, and start `psql` after `&&`.

**A command that stops reading early fails too.** It shares the file's offset with `pull`. A first version took that alone, and would have failed `cat /dev/stdin`, since Linux gives a file that is opened again an offset of its own. `inotify` shows such an open, and the exit code then decides.

**Not tried:** macOS.

**Tests.** `e2e.TestPullExec`, `pull.TestAShellWithoutPipefailIsNeverUsed` and `pull.TestATemporaryFileIsPrivateAndHasNoName`.

**A model-run tester** tried 26 commands, among them polars, pyarrow, DuckDB, filters and nested shells. polars maps its input and leaves the offset at zero, so `pull` failed after the command had done its work. The file's access time now shows such a reader, except on a mount with `noatime`.
`wc -c` reads nothing, and needs `cat |`. A failure in the background or in `export x=$(...)` goes unseen, as in any shell. `FILTER | psql` stays as above: nothing outside the shell can reach that pipe.
