# A download outlasted `--retry-for` by minutes

**Found by** a model-run tester.

**How it showed.** With its only node paused, a pull with `--retry-for 5s` ran for 78 to over 170 s.

**Cause.** A piece starts its time again when another has come, since it may only be waiting its turn. A piece that had given up counted as having come.

**Fix.** Only a piece that has arrived counts. The same pulls now end after 12 s, or after 5 s with one piece at a time. The difference was not traced; their rate was limited, so they may still have been reading their sockets' buffers.

**Test.** `client.TestPiecesThatGiveUpDoNotProlongADownload`. Its first form passed without the fix, because the time starts again only if the other piece ends during an attempt.

**Cost.** None.
