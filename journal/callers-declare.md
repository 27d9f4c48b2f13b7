# Callers say which request it is, and prove the secret

## The problem

[At most once](at-most-once.md) made a change safe if it had an id and a date, and then guessed about the rest so that older programs would go on working. It looked at `Host`, `Via` and the HTTP version
to find proxies, asked sockets how long a request had lain in them, watched for pauses of the process, and kept undated outcomes for a day. `init` asked the kernel who owned the caller's socket.
Each guess was right in the usual case, and three known issues said where it was not: [bare deletions](bugs/bare-delete-repeats.md), [undated copies](bugs/undated-late-copy.md) and [`init` through a relay](bugs/init-through-proxy.md).
Their proofs that nothing could be done all assumed that the interface could not change.

A model-run review then found a fourth. A date in the future was clamped to the present, so the request never grew old. A transaction that was dated in Unix microseconds was applied again after 30 minutes, in three runs of three.

## The rules

- A deletion names its object by an etag, or has an id and a date.
- A transaction with an id has a date.
- No change takes effect before its date. A node waits for a date that is up to 2 s ahead, and refuses a later one.
- `init` proves the secret.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What happens to a date that is a little ahead? | The node waits until it has come, and gives the time in its answer. | Accepting it at once, clamped or not. A transaction dated 1.9 s ahead commits, its table is replaced within that time, and a held copy then seems newer than the new table. `TestNoDateLetsALateCopyWriteToTheNextTable` fails so without the wait. Refusing every such date would refuse honest clients, since nodes' clocks differ by up to a round trip. |
| How far ahead? | 2 s, which is what was left of an outcome's 12 minutes. `base/sent.go` has the sum, and does not compile if it is too large. | A longer time would change when old logs drop their outcomes. |
| What is an etag? | A hash of what the catalog already keeps: a table's id and creation, a key's id and hash, a snapshot's instant, a schedule's creation. | A random tag in each object. Older objects have none, and replicas that replay an old log could not agree on one. A bare id comes round again when a cluster is put back from copies of its folders. |
| What does a repeat with `If-Match` get? | 204, if the same API key made the deletion by that tag. The meta group records that. | 404 or 412 would tell a caller whose proxy had repeated the request that it had changed nothing. 204 for any tag that is gone would tell a second admin, with an old list, that a key was revoked while its successor lived. |
| Is the tag the request's id? | No. It has a record of its own, which is written only by a deletion that is made. | A refusal is recorded when another copy may be on its way. Under the tag, one `in_use` would have stood for good. |
| Does `If-Match: *` count? | No. It names whatever has the name. | |

## What stays

The guesses decided which deletions in a log of disk format 3 were made, and under which epoch an outcome was filed. A replica that replays such a log must end as one that applied it at the time.
So they live on in `meta/replay.go` and `ranges/lasting.go`, where only the fields of old commands reach them. Everything that found or set those fields is gone.

A request with no id is a new one each time that it arrives. A creation with no date that a proxy has held can therefore bring back an empty table or a schedule. The documented HAProxy used to refuse every undated change,
and no longer does, since that also refused deletions by tag. A node still [drops an admin's change whose client has gone](abandoned-requests.md).

A date must be true. A copy that is dated an hour ahead, and is held for just that hour, is byte for byte a new request.
