# One limit on a node's memory

## Problem

`--memory-bytes` sized only the store's caches. Every other buffer had a constant that suited a large machine, so a node with `--memory-bytes 32MiB` reached 910 MB.
