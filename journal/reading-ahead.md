# Reading a batch's rows ahead

## The problem

Every write needs the row that it replaces, and a replica applies one write at a time. In a night on 16 + 6 machines, with 50 million rows of 1,667 bytes and 5 GB for each node, looking rows up took 18% of a storage node's CPU and 15% of an export node's.
Each lookup that needs the disk is a wait inside the range's apply. So a range can apply only one row for each read of the disk, however many that could serve at once, and a follower with a slow disk fell behind for good.
[Hints](old-rows.md) spare a follower that keeps up. They do not help a leader, an observer, or a follower that has a backlog.

## The options

| Option | Against |
|---|---|
| Read each command's rows when its entry arrives | Every command is decoded twice, also where the table is in memory. Followers would read what hints are about to bring. |
| Read ahead into the row cache | The leader makes hints only of what the cache lacks, so all three replicas would go to the disk. |
| Keep the values for the commands | Each must be dropped at a write, a deletion of an interval or a split. A missed case would be a wrong row. |
| **Read ahead, and throw the values away** | A row is looked up twice, the second time in cached blocks. |

Only the last was built.

## The design

Once two of a replica's lookups in a row have taken 150 µs, eight goroutines read the next 256 rows of its batch. Each gives up after two quick lookups in a row, and all have ended when the batch has.
They only warm the caches, so no command's effect can depend on them, and each node decides for itself. None of those figures was tuned. A node whose cores are full [reads nothing ahead](spare-threads.md#the-design).

## What it gains

| Disk | One by one | Reading ahead |
|---|--:|--:|
| A model that takes 1 ms for a read, and serves any number at once: 600 rows, ms | 605 | **86** |
| A quick virtual disk, with nothing cached: µs for a row | 84, 72, 68 | 65, 68, 70 |
| CPU µs for such a row | 46, 40, 37 | 41, 46, 45 |
| Everything in the kernel's cache: µs for a row | 14, 14, 14 | 13, 13, 14 |

The model is `machinestore.TestColdRowsAreReadSideBySide`, and gives the same for commands of 1, 4 and 600 rows. The other rows are three alternating pairs of a throwaway test, with 400,000 rows on four busy cores.

**So the gain shows only in the model.** We had no slow disk at hand, and the night on machines has not been run again. It saves no CPU, and does nothing for a batch that writes one row.

**The first form seemed to do harm.** One slow lookup set the readers off, and they never gave up. With three nodes on four cores and the quick disk, we suppose that a lookup which had only waited for its core was enough.
In one pair of runs, a transaction of 2,000 cold rows took 86 ms against 64, and read p99 was 10.6 ms against 5.3. With readers that give up, it took 58 and 73 ms, against 52, 70 and 75, which is within the noise, and a third run was cut short. The rule of two in a row came after that.

## The tests

`machinestore.TestARowThatWasReadAheadIsNotServedOnceItHasChanged` covers the one way to a wrong row. Simulated disks are seldom slow, so we once made every lookup count as slow, and ran the whole nodes' random lives, wide rows and mendings of patches. They passed.
