# At most once, whoever repeats it and however late

Six bugs had one cause. A request said what to do, by name, and said nothing of which request it was or how old it was. Nodes, the Go client and nginx each repeated it,
and a paused node or HAProxy delivered it late. An earlier fix, [asking the socket whether the client had gone](abandoned-requests.md), had closed only one of those ways.

## What a request needs

| Fault | What stops it |
|---|---|
| A copy comes after another copy was applied. | An id, and a record of the result. |
| That record has been dropped. | A date, so that the copy is refused before the record can go. |
| No copy was applied, the user gave up and made the change again with a new request, and then the first comes. | A date, compared with when the name last changed. An id cannot help, and neither can a time limit, since the pause may be short. |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who makes the id? | The client, as `Idempotency-Key`. The node makes one only if there is none. | Ids made at the node miss the client's and the proxy's repeats. |
| Should a DELETE name the table's id instead? | No. | It does nothing for creations, which revive what was deleted, and keys and schedules would each need a public id. |
| Whose clock gives the date? | The cluster's, which nodes tell in `Tidemark-Time`. The client adds the time since on a clock that counts through a suspension. | A client whose wall clock is wrong would be refused always, or never. |
| Is the date the call's or the attempt's? | The attempt's. | `CommitWithKey` may be called again ten minutes later. A deadline ten minutes after that would outlive the record. |
| How long are admin results kept? | For good, at about 100 bytes for each change that changed something. | A time limit would need every admin client to send dates. Admin changes are rare. |
| Are refusals kept? | Only if the node knows that another copy may be on its way. | Keeping all would make `in_use` stick after its cause had gone. |

An outcome is kept for at least 12 minutes. That is 10 minutes for a repeat to be sent, 90 s for it to arrive and begin, 20 s for its attempt to be applied, and 10 s to spare.

The plain rule for a range would be to refuse a command whose deadline is behind the range's clock. We designed that first, and dropped it before building it. A range's clock is the highest time that any command
has carried, so one wrong time would stop that range's writes until the real time caught up. So the coordinator checks the request's date by its own clock, and the range checks only that the *attempt* is not over 20 s old.
If it is, the range answers with the veto that it already had for other purposes, and the next attempt dates itself by that. `txn.TestARangeWhoseClockIsAheadStillCommits` holds it to this.

## Requests with no date

Programs that were written for release 0.2 send an `Idempotency-Key` and no date. Their late copy cannot be told from a new transaction except by its record, and records cannot be kept for good at 150,000 a second.
They are kept for a day, or until a range has had 250,000 later ones. By arithmetic, that is at most about 45 MB on a range that takes under 350 such transactions a second. A busier range keeps up to 48 minutes' worth.
A proxy that holds an undated copy for longer than that has it applied again. No server can prevent that with bounded storage.

## Requests with no id

A client's or a proxy's second bare DELETE is, byte for byte, a new one. The cluster does know one thing: whether the first was ever answered. See [the nginx bug](bugs/nginx-repeats-delete.md).
It cannot know that an answer was lost after it left the node, so release 0.2's client can still delete a successor in that case.
