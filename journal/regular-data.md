# Regular data in the fault suite and the bench

**The problem.** [A standing copy served old rows](bugs/standing-copy-serves-old-rows.md), and [rising keys stopped writes](bugs/appends-stop-writes.md). Both hid from every random test, because real ledgers are regular.
So the fault suite and the bench each have a further mode, `--regular`. The seeded tests and the reference night keep their workloads.
