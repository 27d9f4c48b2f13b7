# Why sixteen export nodes were half idle

## The problem

At `3d4643c`, sixteen export nodes took 101 s over the same work for each node that four did in 52 s. They used 18 of their 64 cores, and their links carried half as much.
The live load had collapsed in that night, and the median read took 114 ms. The host also took up to 30% of some export nodes' time.

Four times the nodes means that each partner must take four times the bytes a second. Its window held 128 pieces, which is 0.3 s at the pace that the links allow.
So anything that keeps one request for longer than that sets the pace, and partners who move in step all wait for it together.

## What they waited for

One `pull` took 1 GB from sixteen export nodes and one storage node, all on eight cores, while some processes were stopped for a part of every period.
Each figure is one run of about a second, so only the large differences mean anything. We could not repeat the night itself, so these are causes that suffice, and not proof that it had no other.

| Seconds | `3d4643c` | New nodes, old client | New nodes and client (`90fe95f`) |
|---|--:|--:|--:|
| Warm, and nothing is stopped | 0.93, 0.96 | 0.82, 0.81 | 0.89, 0.85 |
| The storage node, which is the meta leader, is stopped for 200 ms in 250 | **2.02** | 1.61 | 1.13 |
| One export node, for 400 ms in 500 | **2.29** | 2.17 | 1.23 |
| Every export node, for 60 ms in 200 | 1.10 | 1.03 | 0.95 |
| Cold | 2.31 | 1.66 | 2.23 |
| Cold, with the meta leader stopped as above | 2.98 | 2.38 | 1.84 |

The cold runs of the first and last columns were the first after their nodes had started. We had expected short stops of all nodes to do the most harm, and they did the least.

## What changed on the nodes

| Change | Why |
|---|---|
| A node has at most two questions under way to the meta leader, each about all of the exports whose requests have gathered. | The leader answered about 8,500 a second in that night, one for each piece. A request joins only a question that has not left yet, so the answer is later than the request, and a frozen node still serves no ended export. |
| A request may name 64 pieces. | Four fifths of a warm piece's cost was its request, and each request waits for the leader once. |
| A list of pieces asks for all of its sections at once, and for those of the next list. | It asked one replica after another, up to sixteen, on storage nodes that were overloaded. |
| The TLS records of one write share a system call, and a file is read 128 KiB at a time. | There was a call for every 16 KiB. |
| A lone export node renders ahead too. | A batch has only what is cached. |

The middle column above has all of these but the batches. They were not measured one by one.

## Options for a batch

| Option | Outcome |
|---|---|
| Send the pieces in order, and wait for each | Not built. Warm pieces would wait behind a cold one, and the length would not be known, which rules out `sendfile` in `net/http`. |
| Send each when it is ready | Not built. It has no length either, and the client could not move one slow piece to another node. |
| **Send only what is cached, and say so first** | Kept. The client asks for the others singly, as it must anyway for a piece that was cut. A cold piece costs one more round trip. |
| Put the table in the answer's header | Not built. 64 entries would pass the 4 KiB that nginx allows by default. |
| Skip the leader, and trust the node's view for a moment | Not built. It trusts a clock, which a frozen machine does not have. |

## What a piece costs

These are one export node's CPU seconds for each GB of NDJSON that one `pull` took over TLS, at `3d4643c` and at `ad75acb`. The tables had 200 to 770 MB, so opening connections counts too.
Each build ran once, minutes apart, on a busy guest where the same work varies by half. The last three tables were never tuned on.

| Table | Cold | Warm | `--base`, a tenth changed | MB on the wire |
|---|--:|--:|--:|--:|
| `ledger` | 8.3, 8.4 | 0.42, 0.23 | 6.0, 2.7 | 159, 159 |
| `tickets` | 18.8, 12.4 | 0.43, 0.27 | 9.0, 3.5 | 180, 171 |
| `orders` | 16.4, 17.1 | 0.44, 0.28 | 10.8, 4.0 | 195, 184 |
| `features` | 12.4, 12.7 | 0.37, 0.24 | 11.8, 4.4 | 92, 92 |
| `articles` | 30.5, 17.7 | 0.54, 0.38 | 12.8, 5.0 | 279, 259 |

A second pair gave cold costs of 8.8 and 9.1 for `ledger`, 18.6 and 13.8 for `tickets`, and 17.1 and 18.4 for `orders`. So only tables with much prose gained, and the others may have lost a few percent. We did not find why.

## The night on one machine

Five storage and two export nodes ran on a guest of 32 cores with nothing else on it, with baselines of 20 and 15 s. The host kept the old build's night waiting more than the others.

| Build | Longest wait, s | Baseline read p99, ms | The night's, against that | Partners' CPU s a GB | Verdict |
|---|---|---|---|---|---|
| `3d4643c` | 14.8 | 5.44 | 1.43 | 2.54 | Void |
| `c2db4d2` | 12.5, 13.0, 12.3 | 1.51, 1.56, 1.52 | 1.29, 1.44, 1.12 | 2.06, 2.13, 2.05 | All passed |

The partners' six cores account for 10.5 s of that, and gathering the rush into one instant for 1.2 s. The export nodes used 1.8 of their 3 cores.
