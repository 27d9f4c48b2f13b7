# A grant widened although no command said so

**Found by** rereading the manual's warnings against release 0.5.

**How it showed.** A partner had `--columns id,amount --where bank=7`. `keys update acme --columns id` was refused, with the advice to add `--tables`. With that it printed `updated acme`, and the partner got every bank's rows.
The help's own example removed the limit on columns, and no command could add a whole table to a sliced partner.
Separately, `--where 'kind!=internal && bank=7'` and `--where kind!=internal,payroll` were each read as one string that no row has. The grant passed 12 of 12 rows, where 4 were meant.

**Cause.** A change replaces a key's lists, and the command sent only what its flags said. The parser refused a few known ways to join conditions, and took all other text for a value.

**The rule.** A grant never widens unless the command says so, and a condition that could be read in two ways is refused.

## Where widening is judged

| Option | Against |
|---|---|
| Only merge the flags with the old grant, in the command | Programs and the old command still drop limits. `--where amount<500` would still silently replace `amount>=100`. |
| Merge in the API | A grant without `where` would no longer mean all rows, so a listing that is sent back would differ from what was sent. |
| Check at the node that takes the request | Its view can be stale. Tying the change to the etag that it checked would turn off the guard against late duplicates. |
| **Check in the meta group, as the change is applied** | It needs cluster version 6, since an old log must replay as it ran. |

The check is the implication that already decides which exports a change ends, so what it cannot prove counts as wider: `bank>=7` with `bank<=7` is not seen to be within `bank=7`.
That comparison alone was not enough. It finds a list of all present columns equal to no list, although only the second gains later columns. So columns are compared by name.

A table that the key lacks needs no flag, since the change names it and loses no limit. This also keeps the programs of 0.5 working that only add tables.
The exception is `--tables entries,accounts` for a sliced partner. Its author may well think that the slice is the key's, so it is refused unless it repeats the limits. `--grant accounts` says just what it does.

The command merges too, so that an operator need not repeat anything. `--where` replaces only the conditions on its own columns. Adding it to all the old ones would never widen, but `bank=8` after `bank=7` would then empty the partner's copy without a word.
The command sends the etag of the listing that it merged with. Otherwise it would give back a table that another admin had just revoked, which the meta group takes for a table that is named.
At first `keys create` printed its grant too, on standard error. A test that took both streams for the secret failed, as a script would, so it still prints only the secret.

## Which values need quotes

The first proposal was to add the comma, the semicolon, `&`, operators and curly quotes to the refused characters. That leaves `internal payroll`, `a/b`, `a，b`, `intern*` and an unexpanded `$KIND`, each of which passes every row under `!=`.
So the parser lists what is allowed instead: one word. Only strings need that, since no such text is a number, a date or a JSON document. A JSON array needs quotes too, as it looks like a list.
The cost is that `city=New York` and `zone=Europe/Berlin` now need quotes. The refusal spells both readings, ready for a shell.

A test of 1,100 joined conditions also showed that `a is null and b is null` got past the parser, as a column with a long name. Only the server refused it.

## What each part gains alone

| Part | Ends |
|---|---|
| The meta group's check | Every lost limit, from any client. Four admins who race with stale listings, while nodes are killed, keep all 48 of their conditions. Without the check they kept 12. |
| The command's merge | The need to repeat limits, and the lost ones before `upgrade finish`. |
| The etag | A revoked table that comes back. |
| One word | Swallowed conditions, in `keys`, `pull` and `exports create`. The HTTP API takes conditions only as JSON, which has one reading. |

**What is left.** A grant that lists no columns gains those that are added later, as its meaning is, and the command prints "all columns". `amount in 1,500` is two numbers.
A program that sends back a stale listing without `If-Match` can give back a revoked table. A role cannot be changed, and a rotation touches no grant.

**Tests.** `meta.TestAGrantWidensOnlyIfTheChangeSaysSo`, `meta.TestNoChangeThatIsLetThroughShowsAFurtherCell`, `whole.TestAdminsWhoRaceThroughFaultsUndoNoLimit`, `TestAnUpdateKeepsTheLimitsThatItDoesNotName`, `TestAnUpdateGivesBackNoTableThatWasRevokedMeanwhile`, `where.TestNoValueSwallowsWhatFollowsIt` and `where.TestARefusalSpellsBothReadings`.

**A model-run tester** tried empty and null lists, a table given twice, a column that was dropped and added again, a forged `dropped_columns`, and a reader's last table. None widened a grant. Two things did.
Before `upgrade finish`, `--where 'amount<500'` replaced `amount>=100` without a word, and nodes of 0.5 refused `--widen`. The command now makes the meta group's check itself, and sends the flag only from version 6: `TestAnUpdateWidensNoGrantUnaskedBeforeTheUpgradeIsFinished`.
And `payer != payee` was read as the string `payee`, which passes every row, so a column's name now needs quotes. `amount in 1,500` stays two numbers, since no condition takes a separator of thousands.
