# The Go client wrote to another cluster that took its key

**Found by** a model-run tester.

**How it showed.** `load`, given only a clone's URLs, put most of its rows into the original, and exited with 0. The clone still listed a member that had stayed behind, or the original's public URL.
And a running client went over to a cluster that had been restored from a backup onto a removed node's machine.

**Cause.** The client learns addresses from answers, and used any that passed `/healthz`. Its only guard against another cluster was that the key would be refused, but clones and restored clusters have the same keys.

**Fix.** Every answer names its cluster, by a hash of the id and the lineage. The client keeps to the first name that serves it at a given URL, and sends that with every request, probe and stream, so that another cluster's node refuses before it acts. All of that is in `client/cluster.go`.
A node at a new address names no cluster until it knows whether it is a clone, since its folder still has the original's id. A client that hears only that uses no learned address.

A moved cluster has a new name too, and its clients may reach it at the same URLs. A refusal therefore lists the former names. That cannot tell a move from a clone, so the client follows only when every given URL leads there and no node of its own cluster answers.

**Options that lost.**

| Option | Why |
|---|---|
| Learn no member that is down, and forget those that have left | A dead member's machine can be reused, and a public URL belongs to no member. |
| Check only probes or answers | An address can change hands between two calls, and the write is then done. |
| Trust every given URL | One of those can be the reused machine. |
| Follow the given URLs to any cluster | A load would end with its rows in two clusters, and a retry could apply in both. |

**Cost.** A header of 36 bytes on each plain request and answer, and nothing on a stream's calls. A program whose load balancer is switched to a restored cluster must make a new client.
While a cluster is upgraded from 0.4, a client that has heard a name reaches the older nodes only at its given URLs, which can cost a hop. Nothing protects a client whose given nodes all run 0.4, and a new client whose given URLs lead to two clusters takes either.

**Tests.** `client.TestAClientKeepsToItsCluster` and `e2e.TestAClientFollowsAMoveAndNeverGoesBackToTheOriginal`.
