# Changing, rotating and expiring keys

## The problem

A key could only be created and deleted. So another table, a narrower grant or a new secret each meant a new key, and the end of the old one's exports.
A change at first replaced a key's grants whatever they had been. It now [widens them only if it says so](bugs/grant-widens-unasked.md).

## Which exports a change ends

| Option | Against |
|---|---|
| All those of a table whose grant changed | Adding a column to a grant would end a download of hours. |
| Those whose rows the new grant would change | That takes a scan, while the change waits. |
| **Those whose conditions do not imply the new grant's, or that show or test a column that it hides** | It ends an export of `bank>=7` and `bank<=7` when the grant becomes `bank=7`. |

A partner's own condition on a column that is now hidden ends the export too, since which rows it has would show that column's values.
Patches show other instants, and a key was trusted with all those since its creation. A key that gains a table would so have seen rows from before it had the right. The count now starts again at each change.

## Which clock

An expiry is a time of day, often a year ahead. [The counted time](counted-time.md) leaves outages out, so it would keep a key alive past the day that a contract names. A node's own clock would let one wrong clock end every partner's download.
So a key expires by a logged command, once most voters' wall clocks have passed the time. It stays expired if they go back. It is not deleted, so clocks that were wrong cost an admin one `keys update`, and no partner a new secret.
An overlap is a length of time, so the counted time can end it too.

## A rotation whose answer is lost

A repeat of `POST /v1/keys` gets 409, and the admin deletes the key and starts again. That would not do for an admin who rotates their own key.
Keeping a seed beside the hash, as for the first key, would let the cluster's secret and a disk give every rotated secret. So the secret is derived from the cluster's secret and the request's idempotency key, which is stored only within a hash.
The only lasting admin key must be rotated with an overlap, so that its repeat is still let in.
