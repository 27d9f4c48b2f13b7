# Working behind proxies

## Problem

Release 0.1 had only been tried behind a small Go proxy. Real ones broke it in three ways.

- HAProxy 2.6 in plain `mode http` failed 844 of 1,600 commits of the Go client (16 writers, each alternating a commit and a read, on three nodes).
  We had assumed that a proxy drops the options in a `Connection` header. HAProxy passes `tidemark-reads` on, and then reuses that connection for commits.
- Download URLs named the nodes' own addresses.
- The client took a proxy's 404 for a final error, and any 200 for success.

The figures here are single runs on a busy 32-core machine.

## Connections for reads

| Option | Result |
|---|---|
| Remove the loop for point reads | Not built. It would give up [the saving](wake-ups.md) for every client. |
| Have the client stop sending the option | Not built. Released clients would still fail, and a client cannot tell that it talks to a proxy. |
| Close the connection at another request | Not built. The proxy would answer 502, which leaves a commit's outcome unknown. |
| **Give the connection back to net/http** (`99af39b`) | Kept. With the released client, 0 of 1,600 commits failed. |

The loop keeps a copy of the bytes of the request that it is reading, and net/http reads those first. A connection that has come back is never taken over again,
so wrappers cannot pile up. It loses `sendfile`. We did not measure that loss, or the cost of the copy.

Our first test through HAProxy could not have caught the bug: it used a public path, and the loop recognised only reads without one. It now recognises both.

## The public URL (`876a63a`)

A node has two addresses in the catalog. Replacing its URL would have been simpler, but the status would then list one URL for every node, and applications
inside the network would lose their routes to leaders. So only what partners see changes.

A node accepts its public path or none, because HAProxy passes a path on by default and nginx's usual configuration takes it off.
That also lets the released `pull` use the new URLs, given a proxy that serves the paths without the prefix too.
A public path such as `/download` is also the start of a route, so the node takes it off only if the rest begins a route.

Behind one shared URL the client cannot choose a piece's home, or leave a hung node. The first costs a hop. The second costs up to 35 s unless the proxy checks the nodes' health.
With one of three nodes dead and no health checks, HAProxy spends seconds on retries before each 503: our test of 640 calls, a pull and four recipes took 110 s, against 19 s when the node came back at once.

## Telling a node's answer from a proxy's (`b8a9936`)

| Option | Why |
|---|---|
| A header on every answer | Not built. A new client would refuse every answer of a released node. |
| The content type | Not built. Some gateways send their maintenance page as JSON. |
| **Each call recognises its own answer** | Kept. An error has `Tidemark-Error`, a download has `Tidemark-Checksum`, and any other answer is 204 or has the call's fields. Released nodes pass. |

Every foreign answer to a change counts as an unknown outcome, whatever its status, because a proxy can be set to show any page in place of a 502.
Only 413, 414 and 431 are final.

The client used to give up after 15 s if nothing had ever answered. A wrong URL cannot be told from a link that is down, so that limit is gone,
and commands print the cause after one second instead.

## nginx's defaults

nginx 1.22 speaks HTTP/1.0 to nodes, where a node refused to compress, since an aborted body of unknown length looks whole. Our client checks each piece, so it
now gets zstd there too (`8636d7a`): 2.2 MB on the wire for an export of 14.3 MB. nginx's documentation says that it spools up to 1 GB of a response, during which a slow partner
would look idle, so downloads turn buffering off. We did not reproduce that expiry.

## ETags (`876a63a`)

A zstd body's bytes depend on what the node has cached, so its tag is weak as well as different. A part chosen by `?offset=` keeps the plain tag: it has a URL of its own,
and a `Range` cannot be combined with it.

## Under load

`tidemark bench --url PROXY --rows 200000 --partners 10 --plain 2 --reads 1000 --writes 1000 --link-mb 5`, with short baselines, ran once through each proxy with its defaults and a public path.
One of three nodes was killed during the downloads, and started again after 2 s. Both times all 10 copies equalled the replay, all 39,829 reads were right, and all 7,815 transactions committed.
Latency could not be judged on that machine.

## One address for several export nodes

A piece is cached on one export node. Behind one shared public URL, a request reaches that node only by chance, and any other must borrow the piece first.

| Option | Against |
|---|---|
| One shared URL | With four export nodes, three requests in four need a second hop. |
| A host name or port for each export node | Partners' firewalls need every one of them, and curl cannot leave a dead node. |
| Have the proxy hash the request | The proxy would have to know where each piece is cached. |
| **A path for each export node**, which the proxy maps to that node and takes off | Each new export node needs two more lines in the proxy's configuration. |

The last needed no change to the product. `TestTheDocumentedProxyForExportNodesWorks` runs the documented configuration, and kills the export nodes one after the other.
We chose by reasoning, and have not measured what the second hop costs a night.

## The rules at cluster version 6

A DELETE gets 504 `outcome_unknown` in place of 429 and 503, because a proxy may have sent it to another node first.

A proxy's default settings work, since no call is silent for over 30 s and downloads turn nginx's buffering off.
