# Telling a command that its input was cut short

**The problem.** A program that reads `pull -o -` cannot see the exit code of `pull`, and the death of a pipe's writer looks like the end of the data.
[A marker and a guard process](bugs/killed-zstd-stream.md) cover most deaths. If both processes died, a reader could take a part of a table for all of it.

**No rule can tell on a pipe.** The reader sees only some bytes and then the end. The interface fixes the bytes of a whole export. A CSV of one column that is cut after a line, or inside a
number, is also the whole export of another table, and no bytes at all are the whole NDJSON of an empty table. SIGKILL can come before any write, or between any two, and lets the process do nothing more.
So the reader of a killed stream and the reader of that other table see the same, and must do the same. This is a limit of pipes, and the manual states it once.
The proof had an independent, model-run check. It holds, and covers wider CSVs too where a row's last value is longer than one atomic write. A cut earlier in a row leaves too few fields, which only a lax reader takes.

| Option | Result |
|---|---|
| A Unix socket that has one byte unread at the writer's end | **Chosen.** Linux fails the reader's `read` with `ECONNRESET` when such an end is closed, however its process ends. `pull` reads the byte only after it has verified the export. |
| A loopback TCP connection with `SO_LINGER` of zero | It would work on macOS too. But it needs a port, and any local user could connect to that first. Not built. |
| Killing the command when `pull` dies | `PR_SET_PDEATHSIG` reaches only the shell, and not a pipeline's programs. A process group of its own would take the terminal from `psql`, which asks for passwords there. Later the guard came to [kill only the readers of its pipes](bugs/filter-loses-marker.md). |
| Verifying a temporary file first | It is what `-o FILE` does, and needs room for the table. |

**The marker and the guard stay,** with `--exec` too. The first plan was to delete them, which would have saved 250 lines. But a read error stops at the first program of a pipeline, and the manual's own
recipe is `perl | psql`. Only bytes reach `psql` there. Scripts that follow the released manual rely on them as well.

**The socket also tells the other way.** A command that exits with 0 before it has read everything leaves bytes unread at its own end, so `pull` sees the same error, and fails. A pipe shows that only if a later write finds it closed.

**The command starts only once the export exists,** so a script that first empties a table does not run when the key is wrong or the cluster is down.

**Not tried:** macOS, which gives an ordinary end in place of the error. There `--exec` has only the marker.

**Test.** `e2e.TestPullExec` kills `pull` with and without its guard, and `cat`, which accepts any bytes, must fail.
