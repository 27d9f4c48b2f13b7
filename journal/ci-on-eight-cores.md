# CI on eight cores

**The problem.** CI refused two of four changes on a machine of 32 cores, and then had to fit one of eight. It started every package at once, so the 40 or so end-to-end tests that were written to run alone never were.

**A failure that was not the product's.** One refused run failed the rclone recipe and the lost zones, which then passed 245 and 17 times. We suspected that change's own code.
The recipe's output had the cause: "node 1 is too short of disk to hold another instant". Go's build cache can take 27 GB in an hour of work on several checkouts. The other failure's output was cut off, so its cause is not shown, though a short disk would stop its logs from spilling.

| Option | Outcome |
|---|---|
| Run everything at once, as before | Beside other work, at a load of 50 to 140, eight end-to-end tests had finished after 25 minutes. A follower's test failed, since its writers outran it. |
| Run the models at idle priority beside the clusters | Not tried. The nodes pace exports by their idle cores, so it would change what they do. |
| Keep a list of the tests that run alone | It would go out of date. |
| **Jobs of four cores each, from one queue** | Chosen. Each end-to-end job takes every fourth test, and Go runs those that are not parallel first, so they have its cores to themselves. |

A run prints the least free disk, and then each breach and each failed test, before any log.

**What it takes.** Commit `5a86c3cc` passed in 53.5 minutes with an empty build cache, and with one small cluster beside it for half of that. The disk never had under 55 GiB free, of 72 at the start.

| Job | Seconds |
|---|--:|
| The four end-to-end jobs | 669, 484, 558, 1,070 |
| Whole nodes | 799 |
| The other packages | 682 |
| `week`, `following` and `backups` | 248, 245, 245 |
| The race detector, the floods and the export nodes' faults | 154, 151, 143 |
| PostgreSQL 18, and the linter | 79, 30 |

**What is left.** `TestPromisesHoldUnderEveryKindOfFault` takes up to 700 s by itself. It fell in the last job, so four cores were idle for the last seven minutes. Starting it first should save about half of that.
