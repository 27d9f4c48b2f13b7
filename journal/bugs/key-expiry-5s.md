# A node that was cut off accepted an expired key

**Found by** a model-run check of the promises. The manual was then changed to allow 5 s, and the code was not.

**How it showed.** Two nodes that had a range's majority were cut off from the meta group just before a key expired. They served its reads until their views lapsed. So they did for a secret past its overlap.

**Cause.** Only the meta group ended a secret, and a node serves for 4 s without word from it.

**Fix.** A node that has had no briefing for a second counts on from the voters' clocks in its last one. If a secret has ended by that count, the call must first reach the meta leader. It gets 401 if the secret has indeed ended, and 503 if the node cannot find out.

| Option | Why not |
|---|---|
| Go by the node's own wall clock | One wrong clock would keep a key alive. |
| Answer 401 by the count alone | An admin may have given a later expiry, and clients do not retry a 401. |
| Let the whole view lapse at the next expiry | One key's expiry during an election would stop every key's reads. |

**Cost.** Two comparisons for each call, and a reading of the clock for a key that has an expiry or an old secret.

**Test.** `whole.TestANodeThatIsCutOffAcceptsNoSecretPastItsTime`.

## A meta leader that briefs and cannot log

We found this while rewriting that test. With the disks of three voters of five stalled, their leader still answered heartbeats, so no node doubted anything, and it could not log the expiry. Both secrets worked on.
A node now also doubts a secret that ended over a second ago, however lately it was briefed, and answers 503 if a fresh briefing still shows it. `whole.TestNoSecretOutlastsItsTimeWhileTheMetaGroupCannotLog` failed without that.

## One clock of two that is behind

A key expires once most voters' clocks are past its time. With one voter of three down, one clock that was behind kept it alive. A node now accepts a key only while most clocks are before its expiry, and answers 503 while they are split, as it does to the URLs of the key's exports.
So one clock of two that is ahead now costs 503s, for the keys whose expiry it has passed. The two cases look the same. `whole.TestOneClockOfTwoThatIsBehindKeepsNoKeyAlive` shows it.
