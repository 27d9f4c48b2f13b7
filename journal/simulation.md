# Simulating the protocols

Pins, splits, orphans and failovers race in ways that real processes meet rarely and never twice. `internal/rigs/sim` runs
them on one thread in virtual time, so that a seed replays exactly.

    go test ./internal/rigs/sim                                    # 64 seeds, about 7 s on 2 cores
    go test ./internal/rigs/sim -run TestSimulation -seeds 5000 -v # with counts of the rare branches
    go test ./internal/rigs/sim -run TestSimulation -seed 19       # one seed, printing every log entry

## What is real

The range and meta state machines, the oracle, the coordinator, arming, sealing and the range map run unchanged; blocking
code runs in coroutines. Raft is modelled by what it promises: one log, which three replicas apply at their own pace, on
disks that lose unflushed batches. Running the real Raft and Pebble would have meant their goroutines and random numbers,
and no exact replay. The price: leases, snapshot transfer, membership changes, and the real keeper's and pinner's loops are not
tested here, nor idle limits, budgets as the leader judges them, or decimals. A paused oracle that still believes in its lease
is left to tests on real processes.

A fourth replica of each group, the witness, applies entries as they commit and never fails. It tells the checker what
committed when no client heard, and the other replicas must match its state and replies after every entry.

Each seed draws its own rates of faults and its own mix of operations. Storms alone check little of liveness, since
timeouts clear deadlocks. So each run ends with a crowd of transactions that must all get an outcome with timeouts turned off.

## What it found

| Fault | Fix |
|---|---|
| **A lost write**, in 8 of 200 seeds. An orphan was aborted at its home before the home's own prepare had succeeded. That left no trace, so the attempt went on to commit without the half that had been dropped. | The home keeps a veto: attempts that began earlier cannot prepare there. A record for each attempt would need a clock to be safely dropped; one number does not. |
| A repeat waited for an earlier copy that its own leftover locks held up. Seen first on real processes, then in a third of the seeds. | bc0c50a |
| Starvation, in 1 of 5,000 seeds, with 10% of connections breaking and 30% of background aborts lost: retries left locks faster than they were settled. | 89317de. Over 400 seeds the slowest crowd went from 7.4 s to 3.9 s, but the 99th percentile stayed at 2.7 s, so this tail is shortened, not gone. Waiting only after contention, the first guess, gave 5.3 s. |

The scripted tests beside it found that the planner left a table's tail on three nodes (0bd69bb), that a sharer could wait
for a later prepare (70ce5ba), and that the write buffer miscounted its size (3c134d6).

## The long run

At 89317de, seeds 1 to 5,000 pass, in 68 s on 16 cores: 1,342,737 answers to transactions, 67,224 pins, 1,816,418 reads of an
instant from one replica, 21,871 moves, and 16,283 crashes that lost saved batches. An earlier form passed 10,000 seeds at
053ddcb while it had both of the stalls above: more seeds do not make up for a missing check.

## Planted bugs

Each was planted alone, at 73f6dfa. Some also removed the range's own assertion, so that the checker had to notice.

| Bug | Seeds that fail, of 64 |
|---|---|
| A seal does not wait for prepared writes | 50 |
| The same, with the range's own assertion removed | 48 |
| A seal does not turn away late one-phase writes | 5 |
| A scan reads one tick late | 44 |
| A scan reads too early to see the tick before its pin | 4 |
| A pin's totals count one tick too many | 40 |
| History misses a version replaced one tick after a pin | 64 |
| History keeps versions that no pin sees | 60 |
| A bucket goes with its oldest pin | 33 |
| Cleanup reaches into the other half of a split | 49 |
| A ready pin is not saved before it is read | 64 |
| A move leaves history behind | 31 |
| A split drops a prepare | 48 |
| A split drops a decision | 0; 10 of 400 |
| A split forgets the outcomes of repeats | 54 |
| A split counts history twice | 31 |
| A range splits while a pin is not ready | 26 |
| A decision is forgotten before all participants are told | 10 |
| An orphan is aborted without asking its home | 42 |
| A home keeps no veto | 5 |
| A commit is acknowledged before its turn has come | 63 |
| A commit waits before all participants are told | 0; 1 of 400 (a) |
| Sharers apply in the order of their commits | 57 |
| Adds share a key whatever their bounds | 2 |
| An absent row has no floor | 5 |
| A restart loses prepared writes' order | 0 (b) |
| A repeat's failure is not recorded | 25 |
| Outcomes are dropped an epoch early | 17 |
| A lost answer is taken for a refusal | 46 |
| A lost decision followed by "aborted" is retried | 0; 9 of 400 |
| A new oracle uses the old leader's window | 50 |
| An abandoned pin can still be cut and finished | 5 |
| A stale catalog releases a new pin | 44 |
| Progress releases a section too soon | 53 |
| A pin follows its fastest export | 7 |
| An aborted attempt still counts as running | 0 of 400 (a) |

(a) By then a coordinator also disowned an attempt once it was decided, which lets ranges clear both stalls themselves.
Without that, these failed 5 and 18 of 64 seeds.
(b) Harmless since 70ce5ba, before which it failed 9 of 64.

So 64 seeds miss some real bugs. Run a few thousand after any change to the protocol.
