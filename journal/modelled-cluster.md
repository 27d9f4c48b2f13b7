# A model of the large cluster on one machine

## The problem

Two serious faults of `3d4643c` showed only on separate machines. On 12 + 4 machines its median read took 21 ms, and on one machine under 2. On 64 + 16 machines with skewed keys, 47% of its transactions committed.
Those machines had round trips of 1 to 2 ms, and hosts that took up to two fifths of their CPU. A change cannot be tried on such a cluster every few minutes.

## Options for the delay

| Option | Verdict |
|---|---|
| The kernel's `netem` | It needs privileges, and not every kernel has it. |
| A switch in the node's transport | An earlier prototype did this. Its timers count as the node's CPU, it cannot measure a released build, and it puts a knob for tests in the product. |
| A sleep in a relay, after each read | The fault suite had this. It is not a delay but a limit of one buffer for each sleep. Go's timers are also up to a millisecond late. |
| **Relays with one queue and one exact timer** | Chosen. With a fixed delay, bytes fall due in the order in which they came. When 1.2 ms were asked, the median was 1.21 and the p99 1.48. The relays cost the bench 0.3 of a core, at 10,000 reads and 12,000 row writes a second on four nodes. |

Stolen CPU is modelled by stopping the process. A quota on CPU would stop a node only when it is busy, where a host also keeps an idle machine from waking.

## Does it reproduce the machines?

All nodes are `3d4643c`. In the model they shared six cores, with `--node-procs 4`, and the bench had two more. Each line is one run, with a baseline of 8 or 15 s. Latencies are p50 and p99, in ms.

The reference night's load for each node is `--dev 4 --replicas 940 --rows 500000 --reads 10000 --writes 12000`.

| | Reads | Writes | Cores for each node |
|---|--:|--:|--:|
| Loopback | 3.5, 16 | 10, 38 | 1.2 |
| `--round-trip 2.4ms` | 12, 21 | 26, 44 | 1.0 |
| `--round-trip 2ms --steal all=10ms/70ms` | 14, 35 | 34, 64 | 1.0 |
| **`--round-trip 2.4ms --steal all=20ms/120ms`** | **18, 59** | **50, 117** | 1.1 |
| *12 + 4 machines, the better of two nights* | *21, 54* | *54, 171* | *1.3* |

The production night's most popular account takes about 6,000 writes a second. Six cores cannot carry the rest of that load, so the model keeps that account and little else:
`--dev 16 --clients 8 --rows 200000 --reads 1000 --writes 1000 --hot 6000`, with `--round-trip 2ms --steal all=20ms/100ms,1=60ms/200ms,2=60ms/200ms`.

| | Median read | Median write | Committed |
|---|--:|--:|--:|
| The hot account, on loopback with no stops | 9.4 | 38 | All |
| As many transactions, on uniform keys | 30 | 49 | All |
| *64 + 16 machines, uniform keys* | *31* | *57* | *All* |
| **The hot account** | 32 | **6,600** | **69%**, and 92% of other writes |
| *64 + 16 machines, skewed keys, during the exports* | *114* | *9,000* | *47%* over all phases |

**The stops were chosen to fit,** since nothing on the machines recorded how long each one was. Their shares, a sixth to three tenths, are what the worse machines lost, and more than most did.
So the agreement shows that delay and stops are enough to cause these figures. It does not show that the model predicts another build's.

## What failed

- **The first try at the collapse did not collapse.** Ten nodes, one Go client and 5,000 hot transfers a second recovered within a second, even after two nodes had been stopped for 250 ms in every 600. One client has at most 384 commits at a node, which bounds the hot key's waiters. The real night had 18 clients and 64 coordinators. `--clients` comes from this, but nodes, rate and stops were raised in the same step, so its own part is not known.
- **The bench hid its own queue.** All requests of a kind shared 1,024 senders, so hot transfers kept cold ones from being sent at all, and the report still said that the bench was 7.5 ms behind. A call through the Go client now gets a goroutine of its own when the senders are busy, and each kind's time in the queue is reported.
- One start of 16 nodes of `3d4643c` behind the relays did not finish setting up its table in 100 s. Three later ones did, and the cause was not found.

## What it leaves out

- Gaps that a node chooses by the cluster's size or by its number of peers. `3d4643c` spaces its requests for timestamps only above 16 nodes.
- The cost of a packet on a virtual network, separate disks, and slow syncs.
- TCP's view of the path. A relay acknowledges bytes at once, so a node that is cut off looks hung, not unreachable. A node that is dead accepts a connection and closes it.
- With 16 nodes, two cores are barely enough for the bench. The delay's p99 rose from 1 ms to between 3.7 and 8.5, which is why the report shows it.

## Using it

On loopback a round trip is nearly free, and no node is ever stopped. The flags below make `--dev` behave more like virtual machines on busy hosts, on Linux.
They act on the nodes from outside, so they treat every build alike.

    tidemark bench --dev 4 --node-procs 4 --round-trip 2.4ms --steal all=20ms/120ms --replicas 940 \
        --rows 500000 --reads 10000 --writes 12000 --control 1m
