# Forgetting decisions

## Problem

A coordinator told each home, five times a second, which decisions it could forget. That batches well with a few ranges.
With 380 ranges and 440 such transactions a second for each node, arithmetic gives 0.9 more log entries for each transaction, on top of about nine.

## Options

| Option | Against |
|---|---|
| Carry them on the next prepare to the same range | No entry at all, but a replica of an older build would ignore them, and then answer a late `Decide` differently from its peers. |
| Send them all every few seconds | A burst to every range at once. |
| **Let each range's wait for 2.5 s, or until there are 16** | About 0.25 entries. Homes hold more decisions, and a deleted table goes that much later. |

## Measurement

Commit `efc9cfe`, against the same with no wait, alternately. Three nodes and the load shared 4 CPUs of an AMD EPYC guest, with folders in memory.

```
tidemark bench --dev 3 --ranges 380 --rows 400000 --writes 3000 --reads 1000 --skew 0 --partners 0 --warmup 6s --baseline 15s
```

| Server cores | No wait | 2.5 s |
|---|---|---|
| In the baseline | 2.33, 2.27, 2.31 | 2.28, 2.20, 2.23 |
| In the phase after it | 2.29, 2.37, 2.33 | 2.22, 2.27, 2.38 |

That is about 2% less, which is near the noise. Entries are a small part of what a node pays for: most is [packets and wake-ups](live-path.md).
