# A pin of very many ranges failed whenever the nodes were short of CPU

**How it showed.** A table of 8,400 ranges on three nodes could be exported on twelve cores, and never on a few.

**Causes.** An attempt had 8 s in all, however well it was going. Lifting that was not enough. The waves offer 7,000 commands a second whatever the nodes can do, and a command is sent again after 3 s.
Once the backlog passes that, every answer comes after its sender has given up. In a model of nodes that do 500 commands a second, the broadcast had not ended after a minute, though its work takes 17 s.

**Fix.** An attempt is given up only when no range has answered for 8 s, and at most 320 commands for each node are unanswered. Production's 20,000 ranges on 64 nodes never reach that bound.

**Tests.** `control.TestAPinIsGivenUpOnlyWhenItsRangesStopAnswering` and `control.TestABroadcastToNodesThatAreShortOfCPUEnds`.
