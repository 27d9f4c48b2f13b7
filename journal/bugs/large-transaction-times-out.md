# A legal transaction failed try after try on links of 100 Mbit/s

**Found by** a model-run test of the core.

**How it showed.** On an idle cluster, a transaction of 15.6 MB got 503 or 504 after 10 s in 13 of 14 tries, though its copies needed under 4 s. Small writes to another table stalled for up to 10 s meanwhile.

**Cause.** Its entry took longer to reach the followers than an election takes, and the heartbeats waited behind it. The range changed leader, and the coordinator sent all the rows again. A command also had a fixed 5 s, whatever its size.

**Fix.** [Heartbeats and small frames pass large ones](outage-after-partition.md), and a command has a second more for each megabyte. The same transaction then committed in 5.5 s, and none of 83 small writes failed.

**Limit.** A transaction still has 10 s in all. Its rows cross a link up to three times, so the largest needs about 50 Mbit/s between nodes, by arithmetic.

**Tests** and **cost** are those of the lanes.
