# The meta leader of a large cluster leads nothing else

## The problem

In [the production night](nights-on-machines.md#the-production-night) the median write took 126 ms. We had each node's metrics and profile from 5 s of its baseline. These are means, in ms.

| Node | Ranges led | Busy cores, of 4 | A read | One Raft round | Prepare | Verdict | Show |
|---|--:|--:|--:|--:|--:|--:|--:|
| The median | 6 | 2.6 | 6 | 11 | 23 | 65 | 40 |
| The hottest range's leader | 1 | 2.8 | 8 | 13 | 24 | 68 | 56 |
| The meta leader | 2 | 3.0, and 0.3 stolen | 19 | 27 | 46 | 42 | 54 |

So the meta leader was the busiest and the slowest of the 64 machines, and a write waits for it twice: for its verdict, and while a hot key's range asks about the other holders.
The planner counted a batch of verdicts as one request, like a read, and so left that node two ranges and their clients.
About a tenth of its process's CPU also went to our own script, which scraped every node's metrics each 2 s. Each scrape asks the meta leader for the cluster's state.

We had guessed that hot ranges shared a machine. They did not: the two hottest already had a leader each. But nothing made sure of that.
Two ranges that each have up to twice the mean node's load stayed together for good, since moving either would not narrow the gap by the planner's margin.

The reads have another cause. Their time follows each machine's stolen CPU, from 2 to 5 ms on most machines with none to 11 to 13 where a host took over a sixth. Every node sent and received 15,000 to 23,000 packets a second, and its tunnels took half of its busy time.

## The rule

**From 12 storage nodes on, the meta group and any range with over 1.25 times the mean node's load each weigh more than all ranges together.** The usual balancing does the rest.
It hands those leaders' other ranges away, and gives them one only if no other voter is fit to lead. The meta group itself is never handed over for this.

**The meta group has since been made [lighter](even-leaders.md),** so that its leader stands in for an overloaded neighbour.

The meta group's weight depends only on the cluster's size, so it cannot flap. A range that cools to just under the limit still fills its node, so nothing comes back.

## Measured

**The gain on one machine is small, and shows only while the meta leader is slower than the rest.** Each cell has three runs in turns, on 12 nodes with one thread each and a round trip of 2 ms.

| Model | Build | Read p99, ms | Median write |
|---|---|---|---|
| `--steal meta=5ms/10ms --reads 3000 --writes 3000` | Before | 9.0, 8.7, 9.0 | 18.6, 18.4, 18.7 |
| | This change alone | 7.1, 7.4, 8.5 | 17.7, 17.4, 18.1 |
| A core for each node, `--reads 16000 --writes 20000` | Before | 42, 18.8, 11.8 | 70, 39.2, 35.8 |
| | With other changes too | 25, 16.1, **14.5** | 52, 37.1, **36.6** |

The host took CPU in the second model's first pair. With 24 nodes and twice the load, the model's relays ran out of CPU, so we have no figure. Loopback has no tunnels, so only separate machines can show what the production night gains.

## Options

| Option | Against |
|---|---|
| Mark the meta leader as a node that yields. | It would hand over the meta group too, and could not stand in for a slow node. |
| Apply the rule only under load. | A load near the limit would move hundreds of leaders back and forth. |
| Apply it in small clusters too. | Of five nodes, the other four would each lead a quarter more. |
| Take the meta leader's replicas away too. | That would save about a quarter more of its CPU, but every election would copy a node's worth of data. |
