# Reads of a range that was down made a node refuse reads of healthy tables

**Found by** a model-run test of the core.

**How it showed.** One table's range had no majority, and 100 clients kept asking for one of its rows. That node answered 429 to reads of every table that it had not read yet, and of every table with rows over 16 KiB.
Large transactions for the dead range did the same to other tables' large transactions.

**Cause.** The gates bound memory, on the assumption that work leaves quickly. A read of an unread table weighs 1 MiB, only a successful read corrects that, and a read that finds no leader stays for 5 s. So 32 readers filled the gate.

**Fix.** Work that needs a range whose majority is down goes to gates of its own. A read waits there, and a large transaction that finds no room gets 503 at once, since it would hold its body's room while it waited.
A transaction is known to need such a range only once it is parsed, so it passes the usual gate first, and then steps aside. It also counts against no live leader's window.
A range can be stuck for reasons that the list of nodes does not show, so one table may have only three quarters of the gate for reads, and its other reads wait in a line of their own.

Two simpler designs were weighed and dropped. A share for each table, alone, fails once two tables have a dead range, which is the usual result of losing two nodes.
Giving the weight back after some time still leaves healthy reads in one line behind a hundred doomed ones.

**Test.** `api.TestWorkOnARangeThatIsDownLeavesTheGatesToOthers` and `admission.TestOneTablesStuckReadsLeaveRoomForAnothers`. On real nodes, all 392 reads of healthy tables were answered.

**What is left.** For the few seconds until the meta leader says that the nodes are down, their ranges' work still uses the common gates. So does the work of a range that is [stuck while its nodes seem up](dead-range-holds-up-exports.md), until two commands have failed.

**Cost.** One table's wide reads have 24 MiB in place of 32. A transaction looks up the state of its ranges' nodes.
