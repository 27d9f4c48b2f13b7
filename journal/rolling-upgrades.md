# Rolling upgrades, and a rolling change of the secret

## The problem

Every upgrade needed a full stop. In a model-run trial that rolled six nodes from release 0.2 to 0.3, 89% of writes failed once three were upgraded. A change of the secret needed a full stop too.

Letting two releases connect is easy. The danger is in going back. The generated decoders drop the fields that they do not know, so an old release that opens a new state, or is sent a new snapshot, saves it again without them.
[A replica stops at an unknown command](unknown-commands.md), but nothing checks states. So nothing new may reach a folder until that folder refuses the old release.

## When a folder takes the new format

| Option | Verdict |
|---|---|
| At the new release's first start, as before | No node can go back. |
| When the node's catalog shows the new version | A snapshot from a quicker node can arrive before the catalog does. The model finds this. |
| In two steps: every node raises its folder and says so, and then the meta group turns the features on | This was our first plan. It needs a state between the steps, and a rule for a node that joins in it. A node's word is also worthless once its disk is put back from an image, which the fault model allows. Mending that takes a check on every connection, and then the first step does nothing. |
| The leader raises its own folder, and connections spread that | A leader that dies at once, and returns days later, finishes an upgrade that the operator has begun to undo. The model finds this too. |
| **The log decides, and every connection carries the version ahead of what follows** | Chosen. There is one command and no state in between. Nodes that are down, join late or return on an image need no rule of their own. |

Runs [already travel in this way](peer-identity.md). A bulk connection has no frames. Closing those at the finish would have broken off snapshots and pieces, so the first write after a rise makes a call on the live connection instead, and waits for it.

Safety does not need `upgrade finish` to ask the nodes anything. It asks so that it shuts nobody out. For the same reason it refuses while a disk is full, since a node that cannot record the version must hang up.

`control.TestTheModelOfAFinishNeedsEachOfItsRules` searches three nodes that stop, go back and return on old images at any moment. It finds no flaw in 495,966 states, and finds one as soon as any of the three rules is left out.
It has no Raft, and takes the commit for one step. `whole.TestAFinishThatMeetsAFaultHappensEverywhereOrNowhere` does the same to real nodes.

## Making the gate hard to forget

| Option | Verdict |
|---|---|
| A table of features and their versions | It works only for an author who remembers it. |
| A version in each log entry | Likewise. And it stops the old replicas, where the command should never have been proposed. |
| **A tag on each new field, a record of the released structs, and a check at the proposer** | Chosen. A missing tag fails a test. A missing gate gets an error from the one function through which all commands pass. |

The proposer's check is the walk that replicas already make, with the later fields left out of the shape. It runs only while a node's release is ahead of its version.

The test builds a next release with a build overlay, so the product has no hook for it. That release has a new command, new state and a longer tuple in every range command, and its leader proposes the command twice a second without asking.
Five storage nodes and two export nodes went forward, back and forward again under the fault suite's load, on three cores that a second cluster shared.
None of a Go client's 2,691 writes and reads or 333 exports failed. The slowest write and read took 403 ms together, and the slowest export 1.9 s. During the change of the secret, those were 367 ms and 1.7 s.
In one run with cores to spare, they were 16 ms and 0.9 s for the upgrade, and 35 ms and 1.0 s for the secret. The client repeats a call whose node stops, and a plain HTTP client must do so too.

## The secret

A node uses one secret, and may accept a second. That covers peers, download URLs, resume tokens and the operator's proof alike, and takes three rounds of restarts.

| Option | Why not |
|---|---|
| Several secrets in one file, a line each | A released secret file may have several lines, or be binary. |
| Two rounds, in which peers agree on a secret that both have | It works for peers. But a URL that one node signs must open on every other, so nobody may sign with the new secret until all accept it. |
| Sign URLs with a key in the catalog | URLs would outlive any change. But whoever had the old secret could read that key, so it would need a rolling change of its own. |
| Reload on SIGHUP | It would spare the restarts, but must also end the connections that the old secret opened. A restart does that with no code. |

## Cordons

A stopping node already gives its leaderships away, by answering heartbeats as if it lagged. We meant to use that for a cordon. But a leader throttles writes when its majority includes a lagging voter, and `status` would have shown a lag that was not there.
So the planner hands the ranges over, which also spreads them by load. It is told only that a node *yields*, and `Leader.yield` is the one place that knows why.
A cordoned node that is down still loses its votes after 15 s, since otherwise a second node could not restart meanwhile.

## The rules at cluster version 6

1. `upgrade finish` commits the new version to the meta group's log, once every member has said that its release knows it.
2. A node that hears of the version writes it to its folder, and only then runs at it. A release refuses a folder whose version it does not know.
3. Every connection carries its sender's version ahead of anything that is sent at that version. The receiver takes the version, or hangs up, before it reads on.

So no release is sent anything that it needs to understand and does not, or finds such a thing in a folder that it would open.
