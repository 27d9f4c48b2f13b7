# A proxy on the node's machine handed out the admin key

**Found by** a model-run stress test. It was a known issue before that, with a warning in the manual.

**How it showed.** A caller with no secret sent `POST /v1/init` through a reverse proxy, and got the admin key.

**Cause.** Loopback was taken as proof that the caller owned the machine.

**Fix.** `init` needs proof of the secret. One exception remains, so that programs which start a node on loopback and call `init` keep working. The node must listen only on loopback and have no public URL. The request must name the node's own address, and have no forwarding header.
On Linux the caller's socket must belong to the node's user or to root, who could read the secret file anyway.

Headers alone would not do. Stock nginx adds none and rewrites `Host`, but its workers run as another user. A socket that has been closed is reported as root's, so it must also still have an inode.

**Test.** `api.TestInitNeedsProofFromAllButTheOwner` and `host.TestTheDialersSocketIsFound`. No test calls as a second user.

**What is left.** A relay that adds no header and runs as the node's user or as root, such as an SSH tunnel, passes if it leads to a loopback-only node before `init`. On other systems, so does one of any user.

**Cost.** `init` needs `--secret-file` for any node that listens beyond loopback or has `--public-url`, even from its own machine.
