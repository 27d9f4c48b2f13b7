# Who took what

## The problem

A delivered export and one that was never fetched both ended as `released`. The catalog kept the last 64 that ended, so in a model-run trial one partner's 70 exports emptied every other's list.

## Where the record is

600 partners with two tables make 42,000 deliveries in 35 days, which is about 20 MB.

| Option | Against |
|---|---|
| In the catalog | Every node is sent it. |
| In a table | A range that is down would stop exports from ending, or lose their records. |
| Only in the audit log | It is spread over the nodes, and a partner cannot ask it. |
| **In the meta group's store, written by the command that ends the export** | Lists are read on the meta leader, so each page looks at only 500 records. |

Only age removes a record. A cap for each key would bound the store more tightly, but a partner could then wipe out its own trail with small exports.
The bound is the daily ration of exports instead, in which each KiB of conditions now counts as one more. A key that uses all of it for 35 days leaves about 500 MB.
The age is in counted time, which never runs fast. Records are filed under the time of their creation, and not under a serial number, from which a partner could tell how many exports the others make.

## The bytes that were sent

Nodes report them with their heartbeats, so a small export has usually ended before its count arrives. Making DELETE wait for every node would let a dead node delay it.
The leader instead goes on counting for 4 s, and amends the record. The audit line is written at the end, and has only the count so far. A verified copy counts as at least its size.
