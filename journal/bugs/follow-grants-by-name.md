# A grant on a followed table passed to whatever took its names

**Found by** model-run testers, on PostgreSQL 15 and 18.

**How it showed.** A partner had the columns `id` and `note` of `accounts`.

1. A migration dropped `accounts`, and gave its name to a table that nobody had been granted. The partner's next export had that table's private notes.
2. A migration renamed `ssn` to `note`, and published a second table, which had to be adopted. After `follow --adopt` the partner's export had the values of `ssn`. So it had when the rename followed `ranges recover`, with no adoption.

**Cause.** The follower took another table of the same name for a fresh copy of the old one. And only its note says [which column a name stands for](follow-grants.md). An adoption or a recovery erases that, and a restore never has it. Tables were then filled by name.

**Fix.** A granted table is filled only from the table of PostgreSQL that it is known to be, with the same columns in its key. Otherwise the follower stops before it changes anything, and names the keys.
An admin ends those grants, or passes `--keep-grants` with a code. That is a hash of what every published name stands for, so it can stay in a service's command and confirms no later change.
A follower that adopts a table carries the other tables' names over from the note that it had read, and so asks nothing about those.

Reading the code showed two more ways. A name in the key could pass to another column, which the follower could not drop and add. And a copy read by name, so an exchange just after the description filled the table from the wrong one until the next look. Each read now checks the table and column numbers that PostgreSQL returns with it.

| Option | Why it lost |
|---|---|
| End the grants without asking | Replacing a table by a rebuilt one is a common migration, and its partners would lose it without a word. |
| Store the numbers with the cluster's table, so that backups have them | It changes the catalog's and the backups' formats, and a restored PostgreSQL has other numbers anyway. |
| A flag that names the table | It would stay in the command, and confirm the next replacement too. |

**Cost.** A replaced table with grants stops all of the source's tables until an admin acts. So does a first `--adopt` of a granted table, and a start after a recovery or on another server.

**Tests.** `TestAGrantPassesToAnotherTableOnlyIfAnAdminSaysSo`, `TestAnAdoptionPassesNoGrantToAnotherColumn` and `TestACopyReadsNothingElseThatHasGotItsNames` in `rigs/following`.

## Another database with the same numbers

A later model-run tester made two databases from one template, and gave one the other's name. After `--recopy` the partner had the other's secret column, in one run of one on each of 15 and 18.
The follower had taken equal numbers for equal tables whenever the system identifier and the database's name were the same. Clones and restored servers share those too.

**The numbers now count only along a log that is known to be the one that was followed.** Either the slot continues it, or the database has the same OID on a server that has not restarted and shows no sign of having been put back.
The OID alone would not do, since a clone has it. A clone without the slot cannot be told from a restarted server that has lost it, so `--recopy` asks for `--keep-grants` there too, as it does after a failover that loses the slot.

`TestAGrantDoesNotPassToADatabaseOfTheSameTemplate` and `TestAGrantDoesNotPassToAServerThatWasPutBack` show it.
