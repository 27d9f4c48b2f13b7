# A replica stops at what it does not know

## The problem

The generated decoders skip an unknown member of a map, and the extra elements of a tuple. So a range that was given a later release's command did nothing and answered OK, and one that was given a new field of a known command
applied the rest. Replicas of two releases would have diverged in silence, which rules out any rolling upgrade.

## The options

| Option | Verdict |
|---|---|
| A `default` case that fails when no known field is set. | An empty command is valid, since it moves the clock. It would also miss a new field of a known command. |
| Encode the command again, and compare the bytes. | Older logs have shorter tuples, and rows would be copied once more. |
| A version number in each entry. | It works only if every author remembers to raise it. It can be added beside this check. |
| Rewrite the generated code, so that skipping is an error. | The same types are decoded in heartbeats and stored states, where skipping is wanted. |
| **Walk the encoding once more, against a shape that is taken from the Go type.** | Chosen. It is exact at every depth, and nobody has to remember it. |

The walk passes over a row without reading it. Decoding a prepare of two writes takes 1,290 ns with it and 470 ns without, where a row's write costs about 380 µs in all.

An unknown field that is nil, false, zero or empty is let through. A tuple always carries all of its fields, so otherwise a release could not add one without stopping every older node, even while the feature was off.
A release that knows the field reads its absence as that same value, so both apply the same command.

A node that meets anything else logs the entry, the range and the field, and exits with its data in place. The meta leader decodes a request and encodes it again, which would drop the field before any replica saw it, so it refuses the request instead.

## Old logs

Each of the releases 0.1 to 0.3 encoded a range's command and the meta group's with every field set, at every depth. `TestEveryFieldOfEveryEarlierFormatIsKnown`, in both packages, decodes those bytes strictly. A field that is no longer used must therefore stay in its type.

Stored states and Raft's snapshots are not checked in this way, and neither is the context of a change of members.
