# A recovery dropped every logged write after one that needed a bad block

**Found by** a model-run tester.

**How it showed.** A lone node overwrote a row, took 300 other writes, and was killed. One bit of the old row was flipped. `ranges recover` named 20 keys, and lost all 300 writes, though the log had them.

**The cause.** A recovery applied a replica's log only up to the first entry that read a bad block, and its plan did not say so.

**The fix.** It now goes on, and takes an unreadable record to be absent. A put then has the right result, but a condition or an add may not. So the plan names every key of such a command,
and of each later command with a condition or an add that touches one of those keys. If the machine cannot apply an entry at all, the replay ends there, and names the keys of all later entries.
Naming only the keys of commands with conditions would have been narrower, but a missing version or outcome can also change what becomes of a plain put. `ranges rescue` reads a log in the same way.

**What is left.** A range whose saved state is lost on every node has no machine to apply its log to. It is recovered from its stored rows, and all of its keys are named. Its log is [now compared with those](stateless-recovery-ignores-log.md).

**The test** is `whole.TestARecoveryKeepsTheLoggedWritesThatFollowOneToABadBlock`.
