# A filter could hide a failed pull from the program that commits

**Found by** a model-run tester. Release 0.4 has it too. It is [partly open](#what-is-left) for `-o -`. It has ended for `--exec`, which now [starts its command only on a whole copy](../exec.md). The guard that is described below, and its tests, went with that change.

**How it showed.** In `pull --exec 'grep -v ,test$ | psql ...'` the export ended midway. `pull` exited with 3, but `psql` had committed 29,776 of 60,000 rows. It was the same after `-o - |`, and with `iconv`.

**Cause.** The read error stops at the first program, whose exit looks like the end of the data to the next. Only the marker went further, and every line of it had a byte that is not UTF-8. `grep` drops such lines, `iconv` stops at them, and `sort` passes nothing on after a read error.

**Fix, for `--exec`.** A process of the command that would have seen a pipe end is killed instead. When the pull fails or dies, its guard waits until the command is reading, and opens a writing end of each of its pipes through `/proc`. Then it writes the marker, and closes the input.
Once a pipe is empty and has no other writer, its readers get SIGKILL. The guard is now a second copy of the program, and the command does not begin until the guard knows its process.

| Weighed | Why not |
|---|---|
| Killing a process group | A group of its own takes the terminal from `psql`, which asks for passwords there. It would also kill a script that cleans up after the read error, as 0.4's manual allows. |
| Killing before the marker | `ssh` and `docker exec` leave their far ends a clean end, so only the marker can stop those. |
| Killing after the marker, without holding the pipes | `iconv` exits at the marker, and `psql` commits at once. |
| Writing the marker into each pipe | A pipe may lead to `sh` or `xargs rm`. |

The first version told the guard of a command that was already running. The new test killed `pull` in between, in seven of its eight cases with SIGKILL.

**Fix, for `-o -`.** The CSV marker begins with plain text: its first line has more fields than any table, and the lines with the bad byte come last. The finder's script now holds with `grep -v`, `iconv` and `sort`, after `--exec` and after `-o -`.
DuckDB 1.5 still refused all of 79 cut streams.

**Tests.** `e2e.TestAFailedPullFailsTheReaderBehindAnyFilter`, whose 13 cases with a committing reader all failed before, and `pull.TestTheMarkerPassesFiltersThatTakeOnlyText`.

**Cost.** A failed command ends about half a second later for each pipe. Its later programs die by SIGKILL, so they cannot clean up.

## Three gaps in that fix

A second model-run tester found these. Each now has a case in the e2e test, and the tester's scripts hold.

| How it showed | Cause | Fix |
|---|---|---|
| In `out=$(psql ...) \|\| alert`, the script's own shell was killed. Release 0.4 ran the alert. | Every pipe was held, also one that only captures a child's output. | A pipe is held only if it is a standard input, has a name, or is named in its reader's arguments. |
| Ctrl-C on `grep \| timeout 3600 psql` committed 60,000 of 150,000 rows. | The signal killed the filter before the guard held its pipe, and missed `psql`. | The guard holds unnamed pipes while the pull runs too, and lets one end a second after its last writer has gone. |
| A pipeline that began after the failure committed, and so did a reader whose parent had exited. | Pipes were looked for once, and processes only by their parents. | New pipes behind a held one are held too, and `TIDEMARK_PULL_ID` in the environment finds orphans. |

So in a pull that succeeds, a pipeline that ends before the export does can take a second longer. The guard looks for new ones ever more rarely, down to once in 30 s.

## Two more gaps

A third model-run tester found these two, and [a shell that was killed for its here-document](guard-kills-shell.md).

**A pipe on descriptor 3.** `grep | psql -f - 3<&0 <<EOF` committed 30,336 of 150,000 rows, since a pipe that was neither a standard input nor named in the arguments passed for a capture. Now it does so only if a writer descends from the reader.
In `3< <(filter)` one does, but `bash` leaves the pipe open twice, and that counts as an input too. Both forms are cases of the e2e test, and committed before. The first drafts of those cases passed without the fix, because `cat <&3` moves the pipe to descriptor 0.
On such a descriptor the guard must see the writer, so it misses a filter of another user.

**Many pipes in turn.** A command that closed 30 pipes midway, and waited for the reader of each, took 37.2 s, where release 0.4 took 6.6 s. Each pipe was held for a second. It is now held for 0.1 s if its writers live on, and the command takes 9.6 s. These are single runs, and the test is `pull.TestAPipeIsHeldLongerIfAWriterHasExited`.
The cost is that `pull` has only 0.1 s to tell the guard of a Ctrl-C, if a filter answers that by closing its output and living on. A pipe whose writer has exited is still held for a second.

## What is left

**After `-o -`, no bytes can fail the reader behind every filter.** Take a filter that passes only the lines of the true table, each at most once, as a strict `grep` before `awk '!seen[$0]++'` does. Whatever a failed pull writes, the reader gets some true lines and then the end, and that is also what it gets from a whole pull of a smaller table.
So `pull` would have to keep its output open for ever, which hangs every script that waits for its exit code, or kill programs that it did not start, such as the `less` in `pull -o - | jq . | less`. Writing nothing until all is verified does not help, since no bytes are an empty table.
Behind `iconv`, DuckDB also took all 79 streams, since it guesses a dialect that fits any text. [A later check](../forced-losses.md#a-a-stream-behind-a-filter) put the first case in the fault model. The second is not forced, and stays open.

**With `--exec`,** release 0.5 had the same gap for a reader on another machine or of another user, behind a socket, on macOS, or whose filter died before the guard held its pipe. None of these is left.
