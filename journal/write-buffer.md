# A write buffer between each replica and the store

## Problem

Counting on paper, one row in a two-phase transaction meant about ten writes to Pebble on each replica: the prepare
and its deletion, the row, its history, two counters, the decision and its deletion, and the applied index twice.
Only two of those are data. The rest would pass through memtables and compactions just to be overwritten.

## Options

| Option | Against |
|---|---|
| A record for each prepare, decision and counter, and a batch for each round | Ten writes for two. Splits and snapshots must know every kind of record. |
| Evaluate on the leader and replicate the resulting batch | Saves the followers' reads, but the leader must speculate on uncommitted state. |
| **Keep the small state in memory, buffer the rows, and save both together now and then** | A crash replays up to 5 s more of the log. |

## Decision

The third. The Raft log already makes everything durable, so the store only needs to be consistent at some index.
A replica saves at 512 KiB or after 5 s. A prepare that begins and ends between two saves never reaches the store,
and a hot row is written once. A range's whole small state is one record, which makes splits and snapshots short.

A row of which little has changed now leaves the buffer as [a patch](patches.md).

Scans read the store and not the buffer, so a range saves at the moment a pin becomes ready.

The first option was not built, so there is no measured comparison.
