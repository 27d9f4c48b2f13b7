# A DELETE that waited in a paused HAProxy deleted the next table

**Found by** a model-run test that followed up leads. It was a known issue before that.

**How it showed.** A client gave up on a paused HAProxy, deleted the table another way, made it again and wrote a row. HAProxy resumed and delivered the first DELETE.

**Cause.** Nothing said when the request was sent, and HAProxy hides the client's close from the node.

**Fix.** A change is refused if it would undo one that was made to the same name [after it was sent](../at-most-once.md). The commands, the Go client and the manual's curl function send the date.
The documented HAProxy configurations refuse an admin's change that has none.

A bare DELETE reaches the node exactly as a new one would. But a held copy has no client left to send it again. So one that may have been held gets 504 with `Retry-After`, and is made only if it comes again after a second, since a proxy delivers all that it has held at once.
It may have been held if it came through a proxy, its name was taken again in the last hour, and the deletion before that came from another address or with another `Host`. A script that makes and drops a table in a loop is therefore never asked, with or without a proxy.

**What failed.** `option abortonclose` looked like the whole answer, and the script that showed the bug held with it in 3 runs of 3. That script uses no TLS and a new connection. The test of the documented configuration, which has TLS, lost its table at the first try.
With HAProxy 2.6 alone and 20 closed TLS connections that had each carried a request before, all 20 DELETEs were delivered. Holding them for 100 ms with `inspect-delay` or `wait-for-body`, or testing `fc_err`, changed nothing.

At first only a deletion with no id was asked for again. A model-run test then lost its table behind the documented nginx, which makes up an id when it wakes. So the rule now covers every deletion that has no date.

We also tried having the node send `100 Continue` first, so that the proxy would find its client gone. With a stand-in for the node, that exposed 5 held copies of 5 behind HAProxy 2.6.
But nginx 1.22, set up as in the released manual but without TLS, took it for the final answer, and both curl and Python timed out.

**Test.** `meta.TestABareDeletionThatAProxyMayHaveHeldMustBeSentAgain`, `meta.TestAnIDDoesNotShowThatADeletionWasNotHeld`, `TestABareDeleteThatAProxyHeldSparesTheNextTable`, `meta.TestAHeldDuplicateUndoesNothingThatCameAfterIt`, `TestARepeatedOrHeldDeleteSparesTheNextTable`, and `TestTheDocumentedProxyConfigurationsWork`, which pauses each proxy.

**What is left.** A held bare copy is still applied if its name had never been deleted, if the successor is over an hour old, if the other deletion came the same way, or if the proxy rewrites `Host` to the node's own address and adds no header.
So is one that a second proxy delivers within ten minutes of the first. [A repeat](bare-delete-repeats.md) cannot be stopped at all.

**Cost.** Behind the documented HAProxy, an admin's change from plain curl or from release 0.2's client gets 400, with a message that names the header.
Elsewhere, a bare deletion that is new but fits the pattern gets 504 once, and takes 2 s longer.
