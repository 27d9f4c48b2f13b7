# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.

Figures marked *experiment* come from throwaway programs written before the product. Commit `8f126ca` holds
their code, raw results and methods, under `experiments/`. They ran on a 32-core KVM guest that other jobs
shared, mostly once each, so gaps under about 30% mean little.

The *reference cluster* is the 16 machines of [the performance page](../docs/performance.md), with its table and load.
