# The command of --then ran beside another sync

**The rule.** The target is in use for as long as any process of an unfinished command lives. If another machine gets in all the same, the run fails and the command is owed again.

**Found by** model-run testers, in two forms, each 3 of 3.

- `sync` was killed during night 1's command. The next published night 2 and ran its own, the first finished last, and the warehouse stayed at night 1 with nothing owed.
- The idle connection to PostgreSQL was cut during the command. A second `sync` got in, and the command read the sums 10000 and 10001. The first then exited with 1, although its command had succeeded and the server was up.

**Causes.** The locks belonged to `sync`'s process alone. PostgreSQL's local lock was in the folder that is removed before the command, and nothing watched the session. The last write of the memo was outside the loop that tries again.

| Option | Outcome |
|---|---|
| Have the kernel end the command with `sync` | That reaches only the shell, and not the loader that it has started. |
| A process group that a watchdog ends | The command would lose the terminal, and a kill of `sync`'s group would miss it. |
| Record in the target that a command is running | No other machine can tell when that has died, so a killed container would block its successor for good, or safety would rest on a clock. |
| **The command inherits the lock's file, and PostgreSQL's socket** | Built. The kernel frees both with the last process. |

**What we nearly missed.** An interrupt reaches only the shell too, and a script that fails may leave jobs in the background. So the locks are taken back only after a success, when what is left running is meant to.

During the command, `sync` pings PostgreSQL twice a second, and connects again if it must. Afterwards it checks that the target still has the copy that the command was given.
A run that has lost a bucket cannot write the memo, so it leaves `.sync/owed`, which the next run moves there.

**What is left.** If `sync` is killed, and another machine takes over a bucket while the command lives on, nobody is left to notice. The same holds for PostgreSQL if the connection is lost as well.
In a folder without locks, the run that is taken over fails, but cannot make the command owed again.

**Cost.** A server that a failed command leaves running keeps later runs out until it ends. A bucket takes one more request for each run.

**Tests.** `filelock.TestAChildKeepsALockUnlessItIsTakenBack`, and in `week`, `TestACommandThatOutlivesItsSyncKeepsOthersOut`, `TestWhatACommandLeavesRunningOnSuccessKeepsNobodyOut`,
`TestACommandOutlastsItsConnectionToPostgreSQL` and `TestACommandThatAnotherMachineOvertookIsOwedAgain`.
`week.TestACommandThatOutlivesItsSyncIsNotOvertakenUnnoticedInABucket` shows what is left, and is marked as expected to fail.
