# Steady uploads of unknown length broke each other off

**Found by** a model-run test of the fix for [slow clients](slow-clients.md), which caused it.

**How it showed.** Twelve writers streamed transactions of 1 MB in chunks, at 200 KB/s each. None committed in 30 s, where release 0.2 committed 36.

**Cause.** While others wait for room, a body must bring a fortieth of its length every 1.5 s. A body of unknown length reserves the longest allowed, and so was held to the pace of 16 MiB. Each that was broken off came back, waited, and broke off the next.

**Fix.** Such a body needs only the least pace, 32 KiB every 1.5 s.

**Test.** New cases of `admission.TestABodyLosesItsRoomOnlyIfItLagsWhileAnotherWaits`.

**Cost.** A chunked upload at 22 KB/s can keep 16 MiB of room for the minute that a request has.

**On a small node.** At 512 MiB the room was two bytes short of two such bodies, so one slow upload gave all others 429. It now holds two, and a body of unknown length takes only what it needs, from the room for modest bodies, until it passes 2 MiB.
`admission.TestASmallNodeTakesSeveralBodiesOfUnknownLengthAtOnce` shows that.
