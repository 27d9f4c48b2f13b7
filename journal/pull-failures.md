# What a failed or doubled pull leaves behind

The changes here are in `a328b2d` and the commit after it.

## A stream that stops short

A pipe's reader cannot see its writer's exit code, and `pull` wrote whole pieces, so a failed stream always ended on a row's end.
`psql` committed it. `pipefail` reports the failure only after that commit.

| Option | Covers | Chosen |
|---|---|---|
| Download to a temporary file, and stream it once it is verified | Every failure of the download, but not a kill while streaming. It needs the disk that streaming is meant to spare. | No |
| End with bytes that readers refuse | Errors, expiry, SIGINT and SIGTERM | Yes |
| Hold back the last row after its first byte | A kill while `pull` waits for the network. It does nothing for a kill in the middle of a blocked write. | Yes |
| Write at most 4 KiB at a time, each ending inside a row | Any kill, unless a last field is longer than that. It costs a system call for every 4 KiB. | No |
| A guard process that holds the stream open and writes the marker | Any death of `pull` alone | Yes. It is one line of `sh`, which a kill by the name `tidemark` does not reach. |

Rows that PostgreSQL committed from a table of 4 million, with `--limit-rate`:

| Failure | `1dd3f3f` | Now |
|---|--:|--:|
| A lease of 6 s ran out | 101,393 | 0 |
| `timeout -s KILL 3` | 29,210 | 0 |
| `kill -9` of `pull` and its guard | | 0 |

The marker is also written when no export could be made, because an empty stream is a valid empty table.

Our first zstd marker was a block header that is never valid. `zstd -dc` refused it, but dropped the text that it had buffered, and
the `psql` after it committed 20,281 rows. The marker is now a valid raw block that holds the text's marker and leaves the frame unfinished,
and both programs fail.

## Two runs on one file

Where `flock` succeeds for both, two runs appended to one part file, and one exited with 0 beside 64 MB of a 52 MB export.

| Option | Why it was or was not chosen |
|---|---|
| A lock file with a process id and a heartbeat | Each run after a kill must wait for the heartbeat to lapse, and a paused run looks dead, so it needs fencing anyway. |
| A private part file for each run | The next run must find and adopt a dead run's file, which is the same question again. |
| Read the whole file back before the rename | It doubles the I/O, and the other run can still write afterwards. |
| The newest run takes over, and writes go to fixed offsets | Chosen. Nobody judges who is alive. A late write by the older run repeats the same bytes at the same place. |

With `strace` making `flock` always succeed, we ran 60 rounds of three pulls that started together or staggered, a quarter of them killed and a
quarter paused for a second. 56 exited with 0, each beside the right file. 94 said that they had been taken over, and 30 were killed. No round
without a kill ended with all three failing. No real NFS or SMB mount was tried.

`cp` writes into an existing file, so its other hard links change too. We kept the rename wherever it is allowed, because the promise that the file
appears only when whole matters more, and because a hard link is a common way to keep yesterday's copy.

## Links that drop often

One answer that was cut within its first zstd block made the rest of that piece come uncompressed. We had planned to resume at an offset in the
compressed bytes, but that would tie the client to one node's cached form. A node's blocks are 32 KiB of text, so a cut wastes only a few
kilobytes. It was enough to go plain only after four fruitless answers in a row, and to go back once the link carries 64 KiB.

Megabytes through a proxy for a copy of 52 MB, one run each:

| Link | `1dd3f3f` | Now |
|---|--:|--:|
| Clean | 24.5 | 24.5 |
| Each connection is cut after 400 KB | 25.0 | 24.9 |
| All connections are cut every 400 KB | 35.3 | 25.1 |
| All connections are cut every 100 KB | 47.0 | 27.6 |
| Each connection is cut after 8 KB, which is less than a block | 54.9 | 55.3 |
| 10 MB/s and 100 ms; each connection is cut after 400 KB | 25.4 | 24.9 |
| 10 MB/s and 100 ms; all are cut every 400 KB | 28.8 | 27.6 |

On the slow link, a clean copy takes 3.5 s, and 4.5 s if each connection is cut. If all are cut together it takes 17 s, before and after,
because each of the 68 cuts costs two round trips in which nothing flows.

## The rules at cluster version 6

With `-o -`, output that fails ends with the words `tidemark pull failed`, in a form that `psql`, DuckDB, `jq`, `zstd`, `tidemark load` and the CSV readers of Python and Go all refuse. Those bytes pass along a pipeline, also through `grep -v`, `iconv` and `sort`, but not through a filter that picks only the rows that it knows.
A second process adds them if `pull` is killed. Without that process, empty output, or a CSV of one column or of rows over 4 KB, can pass for a whole table. So with `-o -`, check the exit code (`set -o pipefail`).
