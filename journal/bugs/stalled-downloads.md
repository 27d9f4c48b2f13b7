# Dead downloads filled an export's room on a node

**Found by** a model-run test of earlier leads, with a NAT that forgot its connections every 12 s.

**How it showed.** Each time, some downloads stayed blocked in a write on the node. Once there were 128, the node answered 429, and `pull` stood still on a healthy link, although two other nodes had room.

**Cause.** A download has no write deadline, so only the kernel ended a dead one, after about 15 minutes. And the client took every 429 for the whole cluster's, so it asked the same node again.

**Fix.** At any of the three limits, a new download breaks off the one whose client has acknowledged nothing for longest. That must be at least 5 s, or a minute if it is another key's.
After a 429 the Go client asks another node for the piece.

`TCP_USER_TIMEOUT` was the other suggestion. It also ends a connection whose reader keeps its window closed, and a partner may pause for as long as its idle limit. It would not see a dead link behind a proxy either.

**Tests.** `api.TestANewDownloadTakesThePlaceOfAStalledOne`, `export.TestTheDownloadThatHasStalledLongestIsBrokenOff` and `client.TestAPieceThatItsHomeHasNoRoomForComesFromAnotherNode`.

**Cost.** A client that has only paused may lose its connection when a limit is reached, and has to resume.
