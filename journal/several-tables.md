# Several tables at one instant, for a partner

## The problem

Only an admin could pin two tables together, with a named snapshot. In a model-run trial, two plain pulls that were three minutes apart left 7,554 accounts out of balance with their entries.
A scheduler could not wait for tonight's snapshot either, since a time in the future and a mistyped name got the same answer.

## Where the instant comes from

| Option | Against |
|---|---|
| Let partners create named snapshots | A snapshot has no idle limit, no budget and no owner, and holds its tables whole. Its name is shared with everybody, and is used up for good. |
| Send the requests together, and hope that they share a pin | Only requests for the same tables do. |
| Have the first export hold other tables too, and let later ones join it | One more kind of hold to count against budgets, and to release. |
| **One request that creates an ordinary export for each table** | The client must keep those that wait from going idle. |

Either all are granted or none is. Otherwise partners near `--max-exports` could each hold half of what they need.

## The folder

The tables are downloaded one after another. Each download already fills the link, and one at a time keeps `--limit-rate` and the bound on memory as they are. Later slices are prepared meanwhile.

We first meant to end each export as soon as its table was stored. But a run that was killed just before its manifest would then be finished by the next night's run, which would exit with 0 and a day-old copy.
So all exports stay active until the manifest is written, and a later run goes on only if they all still are. A stored table confirms its last byte, which frees its history all the same.

The run's only shared state is its idempotency key. Repeating the request gives the exports as they are now, or new ones under another cluster or key.

## Waiting

The refusal says in how many seconds the snapshot is due, so the partner's clock does not matter, and no request is held open through a proxy. A wait that is too short is still waited out.
Failing at once would make a loop around it spin.
