# Passing calls over a grid

## Problem

Beyond their capacity, 64 nodes commit [54 to 60%](scale.md#writes-on-64-machines-with-two-rounds-and-adaptive-admission) of sixteen times what 4 nodes do.
A node has four Raft peers at any size, but it coordinates with every other node. Among 64, nearly every call is a packet of its own.

## The option

The nodes stand in a square, and a call goes along its sender's row and then down its addressee's column. The reply comes back the same way.
A node then has 14 busy links in place of 63, for one more hop. The transport could already [relay a call](cut-link.md), so this took forty lines.
