# Hidden tables, and replacing a table in one step

## Problem

A restore was "delete the table, create it, load it". A model-run trial as a partner showed what that costs:

- In between, `pull` replaced a good copy of 100,001 lines with one of a single line, and exited with 0. Nothing marked a table as still loading. `load --create` had the same gap.
- The table's schedules, snapshots and exports had to be deleted first.
- Whoever left out the deletion got a mixture of the backup and later rows. So `load` guessed whether a file was a backup, and compared its keys with the table's. [That guess could not be made whole](bugs/restore-keeps-later-rows.md).

Once [grants ended with their table](bugs/grant-outlives-table.md), the old recipe would also have cost every partner its key.

## Options

| Option | Against |
|---|---|
| Mark a table as loading, and refuse exports of it | The table is away for the whole load, and a failed load leaves neither the old rows nor the new. |
| Refuse a table that has rows | The check races with writers, and the table still has to be deleted. |
| Load, and then delete the rows that the file lacks | Exports see the mixture meanwhile, and every old row goes into their history. |
| Let users rename tables | The spare table is exportable and has no lease, and the grants would have to follow the name for one rename and the table for another. |
| **Fill a hidden table, and give it the name in one command of the meta group** | The disks need room for both. |

A hidden table is in a list of its own in the catalog, so no code that resolves a name for a pin can find it. We did not put a flag on ordinary tables, since every such place would have had to remember it.
Its load's id stands for its name in transactions. So splitting, routing, repeats and admission needed no change, and a faster way to fill it can be added later.

Loads into one name do not exclude each other. Otherwise a killed load would block its own second try until its lease ran out. The last to finish wins.
Several `load --create` of one new table used to work side by side, so one that finds the name taken at its end writes its rows again, into that table.

## The old table

It is closed exactly as [a deleted one](deleting-tables.md) is, and only its purge waits, for its pins and for the outcomes below. An export of an earlier snapshot looks its table up in the snapshot, not in the catalog.
A name cannot be deleted while one of its earlier tables is pinned, or the partners of the next table of that name could export that snapshot.

The swap counts as a revocation. Every read and commit hears the last revocation from the meta leader after it has begun, and checks its table against that.
So a request that begins after the new table's first write cannot use the old one, on any node, and no clock is involved. **If reads ever stop asking the meta leader, the new table must wait for the old one's ranges to close.**

A request that loses its table on the way is run again on the new one, and so is a request for a pin. Clients see no error.

## Repeats

A transaction's outcome is in the old table's ranges, and its repeat comes to the new one. The rows that it changed are gone, but the file may have been exported after it, so an `add` would count twice.

| Option | Against |
|---|---|
| Refuse what was sent before the swap, as for a table that is created again | Each copy has its own date, so a repeat passes. Every write in flight also fails once. |
| Date a repeat by its first copy | Released clients and recipes date each copy, and their repeats would silently apply twice. |
| Copy the outcomes over | Writes stop while 24 minutes of outcomes are copied. |
| **Keep the old ranges for 12 minutes, and ask there first** | Meanwhile a transaction with an id takes one more Raft round for each recent swap, and needs its old range. |

The same idea was rejected for deleted tables, because the key may have another encoding. Here the definition is the same.
The question is the command that records a failure, so it also stops a copy that is still on its way to the old table. At first a range whose nodes had been given up was not asked, which [let retries apply twice](bugs/retry-across-replace.md).

Thinking through a node that has not heard of the swap showed two more faults before any test did. It could judge a condition by the old rows, and record that failure in another table for good.
And it could take the mark that the question leaves for the transaction's outcome. `txn.TestAConditionOnReplacedRowsSettlesNothing` has the first.

## Versions

All come from the one oracle, so no loaded row has a version that its predecessor had, unless one transaction writes both. Such a transaction is refused.
A row's version may fall at the swap, if the old row was written after the new one was loaded. Conditions compare only for equality.

## An empty pipe

`failing-command | tidemark load t - --replace` would have emptied the table. A pipe with no rows therefore needs `--expect-rows 0`. One that ends early after some rows cannot be told from a whole one, except by that flag.
That guard had holes, and [a wider rule](bugs/empty-pipe-wipes-table.md) has replaced it.

## A request that was granted and refused

A model-run record showed `POST /v1/exports` getting 404 across a swap, although its export had been made. A node had sent the request twice. One copy was granted, and the other's pin failed on the old table.
The leader looked again only for a table that had been replaced. After any failed pin it now vets the request afresh, and gives whatever answer that has.
