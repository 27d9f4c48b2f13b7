# A proxy on the node's machine handed out the admin key

Closed by [always asking for the secret](../callers-declare.md), after this was written.

**Found by** a model-run stress test. It was a known issue before that, with a warning in the manual.

**How it showed.** A caller with no secret sent `POST /v1/init` through a reverse proxy, and got the admin key.

**Cause.** Loopback was taken as proof that the caller owned the machine.

**Fix.** `init` needs proof of the secret. One exception remains, so that programs which start a node on loopback and call `init` keep working. The node must listen only on loopback and have no public URL. The request must name the node's own address, and have no forwarding header.
On Linux the caller's socket must belong to the node's user or to root, who could read the secret file anyway.

Headers alone would not do. Stock nginx adds none and rewrites `Host`, but its workers run as another user. A socket that has been closed is reported as root's, so it must also still have an inode.

**Test.** `api.TestInitNeedsProofFromAllButTheOwner` and `host.TestTheDialersSocketIsFound`. No test calls as a second user.

**What is left.** A relay that adds no header and runs as the node's user or as root, such as an SSH tunnel, passes if it leads to a loopback-only node before `init`. On other systems, so does one of any user.

**Why the rest cannot be told.** Release 0.2 documents a bare `POST /v1/init` from loopback, and `tidemark init` with no secret sends just that. Take a program of the node's user that makes this call.
In one history it does so for its owner, and in the other because a stranger sent it those bytes. The node gets the same bytes on the same kind of socket, so it must answer both or neither.

| Option | Against |
|---|---|
| Refuse a calling process that has accepted a connection from another machine | `/proc` hides the sockets of `sshd` and of root's processes. A reverse tunnel dials out, and accepts nothing. A deployment tool with a port of its own would be refused. |
| Answer with a challenge or a redirect | The relay passes that on too. |
| Name a file that the caller must read | It closes the hole, and `tidemark init` could do it unasked. But it is the secret by another name: every script that posts to `/v1/init` stops working, and so does the `init` of both releases. |
| Always ask for the secret | The same. |

Only the last two work. We keep the documented call, because the hole needs a node on loopback with no cluster and so no data, and the owner's own `init` then fails and shows what happened.
`api.TestInitNeedsProofThroughARelayThatAddsNoHeader` shows it, and is expected to fail.

**Cost.** `init` needs `--secret-file` for any node that listens beyond loopback or has `--public-url`, even from its own machine.
