# Grants on a followed table passed to another column, or were left out of a backup

**Found by** a model that tested the follower as a user. The second was suspected by the code's author.

**How it showed.**

1. A partner had the columns `id` and `note`. In PostgreSQL, `note` was renamed and the hidden `ssn` took its name. The partner's next export had the values of `ssn`. Dropping `note` and adding another in one step took the same path.
2. A backup took a source from before any change of columns, even an added one. After a restore, every partner with a slice of that table had lost it, and nothing had said so.
3. A column in a grant's condition was retyped. The follower tried again for ever, while `sources` showed it as `following`.

**Cause.** The follower compared columns with the cluster's by name and type, so a fresh copy filled the old column. The backup could not tell which names in a grant meant the same columns at the earlier instant, and so dropped it whole.

**Fix.** The follower notes each name that no longer stands for the same column of the same table, also across `--recopy`, and drops and adds that column before the copy. So it leaves grants, as in any table.
If a condition is on it, the follower stops and names the key. A table that replaces another of its name is [a later entry's](follow-grants-by-name.md).

A backup compares the drops of each name at the source's instant with those of the present, and lists the former. A grant loses only later columns. One with a condition on a later column is still left out, as it covers nothing of that instant in the running cluster either.

That was still silent, and so was the loss of a grant on a table that had joined the source since. Now the file of keys lists each such grant whole, under `withheld`, and the backup and every restore into a new cluster print it.
The grant cannot simply be kept. Without its condition it covers more rows, and with the column added as nulls, `is null` covers all of them. Leaving the source out, as for one with no whole state, would give up its rows for the sake of a grant.
The list is absent from all other backups, so no byte of theirs changes.

**Tests.** `TestABackupAndItsRestoreNameTheGrantsThatTheyCannotHave`, `TestAGrantDoesNotPassToAnotherColumnOfTheSameName` and `TestABackupOfASourceFromBeforeAChangeOfColumnsHasItsGrants` in `rigs/following`.

**Cost.** A backup asks the meta group for the drops once more for each source, and once for the present.
