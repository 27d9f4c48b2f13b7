# The partners' recipes gave up at a drop in a TLS handshake

**Found by** a model-run test of the clients.

**How it showed.** wget and aria2c exited when a drop fell in the handshake of a reconnection, in spite of their flags for endless retries. So did the step that creates the export. A second run made a new export, and hours were lost.
All three shell recipes also waited for ever on one dead node, the curl loop repeated its error 33 behind a proxy that drops `Range`, and Python could sleep for a `Retry-After` of hours.

**Cause.** The recipes left retrying to the tools, each of which has its own list of errors that it thinks final, and knows one URL.

**Fix.** Each tool runs in a loop. Two small shell functions decide for all of them: one repeats a request on each node in turn, and one asks whether the export is gone and otherwise turns to the next node.
The loops stop at an untrusted certificate, a file that cannot be written, a refusal, and a proxy that cannot resume. Python sleeps for at most 20 s, and turns to the next node for every request.

**What was tried.** `curl --retry-all-errors` would have mended the first step, but it also repeats a wrong key a hundred times. With `-m 1`, aria2c starts each run with a request for the whole file, so it keeps five tries of its own.

No change to the nodes can help a partner who keeps the old lines. The link cuts the handshake before any byte from the node arrives, and both tools take that for final.

**Test.** `e2e.TestPartnersRecipesOutlastADeadNodeBrokenHandshakesAndRefusals`, `TestPartnersRecipesStopOnceTheExportHasEnded` and `TestTheCurlRecipeStopsBehindAProxyThatDropsRanges`. They run the text of the manual.

**Cost.** The recipes are 20 lines longer, and partners have to copy them again.
