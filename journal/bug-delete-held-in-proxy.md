# A DELETE that waited in a paused HAProxy deleted the next table

**Found by** a model-run test that followed up leads. It was a known issue before that.

**How it showed.** A client gave up on a paused HAProxy, deleted the table another way, made it again and wrote a row. HAProxy resumed and delivered the first DELETE.

**Cause.** Nothing said when the request was sent, and HAProxy hides the client's close from the node.

**Fix.** A change is refused if it would undo one that was made to the same name [after it was sent](at-most-once.md). The commands, the Go client and the manual's curl function send the date.
The documented HAProxy configurations refuse an admin's change that has none.

**What failed.** `option abortonclose` looked like the whole answer, and the script that showed the bug held with it in 3 runs of 3. That script uses no TLS and a new connection. The test of the documented configuration, which has TLS, lost its table at the first try.
With HAProxy 2.6 alone and 20 closed TLS connections that had each carried a request before, all 20 DELETEs were delivered. Holding them for 100 ms with `inspect-delay` or `wait-for-body`, or testing `fc_err`, changed nothing.

**Test.** `meta.TestAHeldCopyUndoesNothingThatCameAfterIt`, `TestARepeatedOrHeldDeleteSparesTheNextTable`, and `TestTheDocumentedProxyConfigurationsWork`, which pauses each proxy.

**What is left.** A bare DELETE through an HAProxy with other settings reaches the node exactly as a new one would, so no node can refuse it. nginx drops a request whose client has closed, but not if that close was lost on the way.

**Cost.** Behind the documented HAProxy, an admin's change from plain curl or from the last release's client gets 400, with a message that names the header.
