# Journal

The journal has one entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
An entry describes the product as it was when the decision was made, and its figures belong to the commits that it names. [The docs](../docs/architecture.md) describe the product as it is now.
Some entries end with *the rules at cluster version 6*, which are the fine points that the docs link to.
The last column below says where an entry describes a mechanism that has since been removed or replaced.

| Term | Meaning |
|---|---|
| The baseline | Commit `38ff094`, the first whole Tidemark |
| Release 0.1 | Commit `1dd3f3f` |
| Release 0.2 | Commit `4dc95b4` |
| Release 0.3 | Commit `3d4643c` |
| Release 0.5 | Commit `027a84c0` |
| Release 0.6 | Commit `05bb1002` |
| The reference cluster | The machines of [the performance page](../docs/performance.md), with its table and load |
| *Experiment* | A figure from a throwaway program that was written before the product. Commit `8f126ca` holds the code, raw results and methods, under `experiments/`. They ran on a 32-core KVM guest that other jobs shared, mostly once each, so gaps under about 30% mean little. |
| The worker | A child process at idle priority that rendered and sent exports. It [has been removed](one-pace.md#what-went-and-what-each-was-worth). |
| A transaction's anchor, or home | The range that decided it, before [the meta group did](verdicts.md). *Home* now means only the node that caches a piece. |

Some entries keep words that the code and the manual no longer use.

| Old word | Today's |
|---|---|
| A copy of a range, of a request, or of a node's folder | A replica, a duplicate, or a clone or image. A *copy* is now only what a partner has downloaded. |
| Plea, and its ruling | A request for a verdict, and its reply |
| Splinter | A fork: an old image of a lone voter that has run apart from its cluster |
| Sifting | Filtering the rows of a sorted batch for a slice |
| A cure of a bad block | A repair in place |

## The job, and how it is judged

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [main-job](main-job.md) | The nightly pull, and what other systems do with it | |
| [baseline](baseline.md) | The first whole product, and its figures | It describes only `38ff094`. |
| [latency-gates](latency-gates.md) | Telling harm to live traffic from noise | |
| [modelled-cluster](modelled-cluster.md) | Delay and stolen CPU on one machine, beside the real ones | |
| [nights-on-machines](nights-on-machines.md) | The new reads and commits, on separate machines | |
| [where-the-time-goes](where-the-time-goes.md) | A large table's night on machines beside its limit, and sparing a slow export node from sending | |
| [table-shapes](table-shapes.md) | Tables to tune on, and tables only to report on | |
| [settlement-night](settlement-night.md) | Judging hundreds of unequal partners, and the loss of a zone | The precedence of sorts, by [settlement-speed](settlement-speed.md) |
| [settlement-speed](settlement-speed.md) | Serving the shortest export first, and what else that night waits for | How sections are asked for, and the rank of a sort, by [sorting-first](sorting-first.md) |
| [sorting-first](sorting-first.md) | Letting homes sort ahead, and what slices still wait for | |
| [standing-copy](standing-copy.md) | Sorting and measuring slices' rows before the instant | |
| [checking-copies](checking-copies.md) | Checking forty copies without keeping one | |
| [common-mistakes](common-mistakes.md) | Mistakes that such systems are prone to, and the test against each | |
| [simulation](simulation.md) | Running the protocols in virtual time, and the bugs that this found | |
| [whole-nodes](whole-nodes.md) | Running real nodes in one process, on simulated machines | |
| [names](names.md) | One name for each thing, and what stays for old programs | |
| [ci-on-eight-cores](ci-on-eight-cores.md) | CI as jobs with cores of their own, and a failure that was a full disk | |
| [intermittent-tests](intermittent-tests.md) | Finding tests that fail only on a busy machine, and their causes | |
| [fault-runs](fault-runs.md) | Long runs of the fault suite, and one-off checks | |
| [regular-data](regular-data.md) | Regular data in the fault suite and the bench, and the two bugs that it finds in release 0.6 | |
| [last-record](last-record.md) | The last recorded check of this release, and what it left unchecked | |
| [versus-postgresql](versus-postgresql.md) | One node beside PostgreSQL | Its figures were taken with the worker. [one-machine](one-machine.md) has later ones. |
| [one-machine](one-machine.md) | Nights on a single machine | |
| [cost-of-what-changed](cost-of-what-changed.md) | The pin and the settlement night, against release 0.5 | Its settlement nights, by [passing-the-night](passing-the-night.md) |
| [passing-the-night](passing-the-night.md) | Where the settlement night's time goes, and observers that make way for partners | Their putting work off, by [observing-effects](observing-effects.md) |
| [saturated-tier](saturated-tier.md) | Why export nodes with too much to do all but stopped, and what a gigabyte of slices costs | |
| [last-settlement](last-settlement.md) | The scans after a zone was lost, three more seeds, other shapes of table, and 64,000 ranges | |
| [cost-of-the-fixes-after-0.6](cost-of-the-fixes-after-0.6.md) | What the fixes after release 0.6 cost a night | |
| [cost-of-the-fixes-after-0.4](cost-of-the-fixes-after-0.4.md) | What the fixes after release 0.4 cost a night | |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes after releases 0.2 and 0.3 cost a night | The reads that it measured, by [confirming-reads](confirming-reads.md) |
| [scale](scale.md) | Hundreds of nodes, and tens of thousands of ranges | Its way of limiting a node's peers was replaced by [replica sets](replica-sets.md). |
| [big-table](big-table.md) | A night with a table of 100 GB, and the two faults that it found | |
| [production-counts](production-counts.md) | What pins, progress and saved state cost at production's counts | |

## Exports

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [virtual-file](virtual-file.md) | Serving an export as a file that stock tools can resume | |
| [export-nodes](export-nodes.md) | Moving the partners' work off the storage nodes | |
| [learners](learners.md) | Observers, which hold the ranges' rows on export nodes | Applying every command, by [observing-effects](observing-effects.md) |
| [observing-effects](observing-effects.md) | Observers adopt what a voter has recorded, and read no old row | |
| [second-observer](second-observer.md) | A second observer of each range, so that a lost zone costs the voters no scan | |
| [serving-pieces](serving-pieces.md) | Rendering, caching and sending pieces | The parts about the worker |
| [export-tier](export-tier.md) | What sixteen export nodes waited for, batches of pieces, and shared calls to the meta leader | |
| [sharing-scans](sharing-scans.md) | Patches, with which different instants share one rendering | The parts about the worker |
| [columns](columns.md) | Typed columns on the wire | Its way of making Parquet was [replaced](parquet.md). |
| [render-cost](render-cost.md) | A quicker encoder, voters that only scan, and one block for both formats | |
| [text-cost](text-cost.md) | One hash for a piece, lines made a column at a time, and longer pieces | |
| [second-night](second-night.md) | Fetching only the rows that differ from an earlier copy | Replaced by [changed-cells](changed-cells.md). |
| [changed-cells](changed-cells.md) | Fetching only the cells that differ, by samples, hot fields and chunks, or from history | |
| [piece-digests](piece-digests.md) | A digest that sees what the checksum misses | The Go client checks most pieces by [one hash](text-cost.md) instead. |
| [schedules](schedules.md) | One scheduled instant for all partners | |
| [copies](copies.md) | Which partners have last night's copy, and when to alert | |
| [measured-exports](measured-exports.md) | Exports whose size the write path does not know, and slices that share one scan | |
| [parts](parts.md) | Parquet and compressed files that the nodes make, and make again with the same bytes | |
| [changes](changes.md) | Net changes, from the history's buckets or from a partner's own copy | |
| [s3-endpoint](s3-endpoint.md) | S3 for the usual data tools, and signed manifests | |
| [several-tables](several-tables.md) | Several tables at one instant for a partner, and waiting for a snapshot | |
| [changing-keys](changing-keys.md), [deliveries](deliveries.md) | Which exports a change to a key ends, which clock an expiry trusts, and where it is recorded who took what | |
| [admission](admission.md) | Admitting exports by a forecast, and what a rush costs | |
| [serving-in-turn](serving-in-turn.md) | Which exports go first when a lease or a budget would end them all | |

## Protecting live traffic

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [one-pace](one-pace.md) | The governor's single pace, and what it replaced | Repairs now have [a rate of their own](least-moves.md#rebuilding) too. |
| [isolation](isolation.md) | The first governor, and the worker | **All of it**, by [one pace](one-pace.md) and export nodes |
| [slow-links-and-disks](slow-links-and-disks.md) | Links and disks that fill before the CPU does | **The link's ramp and the judges of disks**, by [the I/O limit](one-pace.md) |
| [disk-ration](disk-ration.md) | Disks that stop once they have used an allowance | **The shared ration**, by the same I/O limit |
| [quick-reads](quick-reads.md) | Garbage collections, and partners who all start at once | The parts about the worker |
| [background-work](background-work.md) | Pacing flushes, compactions and the trimming of the log | The flush for the worker's checkpoint |
| [compaction-order](compaction-order.md) | Why releases of history failed the night with uniform keys | |
| [overload](overload.md) | Bounding memory under floods, and committing steadily beyond capacity | Leader leases and anchors, by [confirming-reads](confirming-reads.md) and [verdicts](verdicts.md) |
| [slow-or-gone](slow-or-gone.md) | Half-closed connections, and uploads that a proxy has queued | |
| [guarding-a-node](guarding-a-node.md) | Bounding idle connections | |

## Transactions, tables and time

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [ranges-or-hashing](ranges-or-hashing.md) | Why tables are split into ranges | |
| [timestamps](timestamps.md) | The oracle, and how an instant is pinned | A commit's timestamp from a batch of its own, by [verdicts](verdicts.md). Lease time, by [counted-time](counted-time.md) |
| [hot-keys](hot-keys.md) | Writes that share a key | Waiting for the other holders, by [verdicts](verdicts.md) |
| [verdicts](verdicts.md) | The meta group decides every commit, so that a hot key waits for nobody | |
| [ending-an-overload](ending-an-overload.md) | What kept a cluster overloaded after the cause had gone | |
| [retiring-ranges](retiring-ranges.md) | Replacing empty neighbours by one range | |
| [purging-rows](purging-rows.md) | `rows delete`, and giving the disk back after it | |
| [crowded-ranges](crowded-ranges.md) | Keeping a hot or stuck range from delaying others | |
| [even-leaders](even-leaders.md) | Leaderships by what each machine can do, so that sparing one node overloads no other | |
| [slow-machines](slow-machines.md) | Finding a slow machine, and taking its leaderships, majorities and calls | |
| [dedicated-leaders](dedicated-leaders.md) | Why the meta leader of a large cluster, and the leader of a very hot range, lead nothing else | The meta group's weight, by [even-leaders](even-leaders.md) |
| [slow-commits](slow-commits.md) | Keeping a slow cluster from making more work for itself | |
| [several-rows](several-rows.md) | Scans and reads of several keys at one timestamp, and a minimum on an add | |
| [forgetting-decisions](forgetting-decisions.md) | When an anchor drops a decision | All, by [verdicts](verdicts.md) |
| [deleting-tables](deleting-tables.md) | Deleting a table that transactions are using | Decisions in a table's range, by [verdicts](verdicts.md) |
| [pending-deletions](pending-deletions.md) | Deletions wait for every range, so that reads need not ask the meta leader | |
| [update](update.md) | Setting some cells of a row | |
| [changing-columns](changing-columns.md) | Adding and dropping columns without rewriting rows | |
| [hidden-tables](hidden-tables.md) | Replacing a table in one step, and repeats across that | Transactions on hidden tables, by [bulk-ingest](bulk-ingest.md) |
| [bulk-ingest](bulk-ingest.md) | Loading a table from sorted files, without the log | |
| [counted-time](counted-time.md) | The cluster's time and exports' leases after an outage | |
| [lease-timers](lease-timers.md) | Using the count of a node that ran through an outage, and a clock that leaps | |
| [leases](leases.md) | Leader leases, and suspended machines | Leases, by [a confirmation for each read](confirming-reads.md) |
| [at-most-once](at-most-once.md) | Changes that are repeated, or come late | Its guesses about requests with no id or no date, by [callers-declare](callers-declare.md) |
| [first-outcomes](first-outcomes.md) | Giving a retry its first outcome before anything judges it | |
| [abandoned-requests](abandoned-requests.md) | An admin's request that a paused node runs late | Its check of the socket was not enough: see [at-most-once](at-most-once.md). |
| [callers-declare](callers-declare.md) | Requiring an etag, a date and the secret, in place of guesses | |

## Upgrades, members and repair

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [upgrade](upgrade.md) | Testing the upgrade with the released programs | Releases after 0.4 are [rolled out](rolling-upgrades.md) with no stop. |
| [unknown-commands](unknown-commands.md) | Stopping at a command, or a field, of a later release | |
| [rolling-upgrades](rolling-upgrades.md) | When a folder takes a new format, the gate on new fields, changing the secret, and cordons | |
| [released-data](released-data.md) | The data of every release, the upgrade from 0.5 under load, and backups and copies beside faults | |
| [identity](identity.md) | Which process is a node, and which cluster it belongs to | |
| [peer-identity](peer-identity.md) | Telling who is at an address | Counted moves, and the vote on a lineage: see [identity](identity.md) |
| [giving-up-a-copy](giving-up-a-copy.md) | When the cluster can spare a node's data | |
| [replica-sets](replica-sets.md) | Placing replicas on a ring | Even sets, and the ring from 20 nodes on, by [least-moves](least-moves.md) |
| [zones](zones.md) | Spreading replicas over zones, with few peers for each node | Its counts of moves, by [least-moves](least-moves.md) |
| [least-moves](least-moves.md) | Copying the least when nodes come and go, and rebuilding a node from many | |
| [cost-of-a-repair](cost-of-a-repair.md) | What a repaired byte costs, and installing a replica without a flush | |
| [spilling-the-log](spilling-the-log.md) | Keeping what a node misses during a reboot | |
| [catching-up](catching-up.md) | Catching up by snapshot | Snapshots after a reboot, by [spilling the log](spilling-the-log.md) |
| [returning-node](returning-node.md) | Bringing a node back without slowing the others | |
| [probes](probes.md) | Keeping one stuck follower from overloading its leaders | |

## The cost of live traffic

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [transport](transport.md) | A transport of our own, in place of gRPC | |
| [cut-link](cut-link.md) | Passing calls around one cut link | |
| [relay-grid](relay-grid.md) | Passing all calls through a third node, to save packets in large clusters | It was not kept. |
| [live-path](live-path.md), [live-cost](live-cost.md) | Where live traffic spends its CPU and packets | |
| [confirming-reads](confirming-reads.md) | Confirming a read with one question to one follower | |
| [previews](previews.md) | Answering a commit after two Raft rounds | The anchor's part, by [verdicts](verdicts.md) |
| [live-floor](live-floor.md) | What packets and syncs cost with no work behind them, and attempts to wake less | |
| [fewer-hand-offs](fewer-hand-offs.md) | Running Raft and writing sockets on the goroutine that is awake, and pausing only when busy | |
| [cost-of-a-write](cost-of-a-write.md) | Where a row write's CPU goes, and which redesigns could save more | |
| [fewer-packets](fewer-packets.md) | Pinging resting links less often, and five redesigns of a write that did not pay | |
| [one-beat](one-beat.md) | Running all of the live path's stages on one beat while a node waits for cores | |
| [calm-ranges](calm-ranges.md) | Fewer heartbeats for ranges that are nearly idle | |
| [splitting-the-replica](splitting-the-replica.md) | Which jobs left the package that runs Raft, and the words that changed | |
| [wake-ups](wake-ups.md) | What thread wake-ups cost a point read | **Connections for reads alone**, by [streams](live-cost.md) |

## Storage

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [row-encoding](row-encoding.md) | How a row is stored | |
| [version-layout](version-layout.md), [history-buckets](history-buckets.md) | Where old versions are kept, and how they are grouped | Whole copies of wide rows, by [undo-records](undo-records.md) |
| [undo-records](undo-records.md) | Keeping only the cells that a write changed | |
| [history-runs](history-runs.md) | Keeping the long values of history out of compactions | |
| [freeing-files](freeing-files.md) | Giving the disk back after a release | Shelves that begin with the newest instant, by [files that hold one bucket](bugs/cleanup-out-of-order.md#files-that-hold-one-bucket) |
| [disk-budget](disk-budget.md) | A limit on the files that exports take | |
| [memory-limit](memory-limit.md) | One limit on a node's memory | |
| [raft-log](raft-log.md) | One log for all of a node's Raft groups | |
| [patches](patches.md) | Storing a write as the cells that it changed | |
| [blob-files](blob-files.md) | Keeping long rows out of compactions | **Blob files**, which were never released |
| [apply-workers](apply-workers.md) | Why writes waited seconds on nodes with idle cores | |
| [spare-threads](spare-threads.md) | Why a node that read from its disk fell behind with idle cores | |
| [reading-ahead](reading-ahead.md) | Reading the cold rows of many writes at once | |
| [write-buffer](write-buffer.md) | A buffer between each replica and the store | |
| [row-cache](row-cache.md), [old-rows](old-rows.md) | Finding the row that a write replaces | **`fastcache`**, by [a ring](rows-in-place.md) |
| [rows-in-place](rows-in-place.md) | Keeping a table that fits in the row cache, and what a miss costs | |
| [second-chance](second-chance.md) | Which rows the cache keeps of a table that does not fit | |

## Old and damaged disks

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [confirmed-replicas](confirmed-replicas.md) | A quorum that no old disk can mislead, its model, and its price | |
| [two-old-disks](two-old-disks.md) | A range waits if two of its disks are seen to have gone back | |
| [discards](discards.md) | A copy of every log entry that a node discards without knowing it to be committed | |
| [succession](succession.md) | Keeping confirmations through a crash or a reboot, by a marker or a farewell | |
| [early-answer](early-answer.md) | Answering a write before the leader's own disk has it | |
| [tie-breakers](tie-breakers.md) | A zone that returns while another fails | |
| [pledges](pledges.md) | A power cut from which one machine does not return: a rule that works, and why it is left out | |
| [late-witnesses](late-witnesses.md) | Heeding any node that saw more, however late it comes | |
| [forced-losses](forced-losses.md) | Which known losses no rule can end, and which only seemed so | |
| [mending-from-several-copies](mending-from-several-copies.md) | Mending a range whose replicas all have bad blocks | |
| [demoting-silent-voters](demoting-silent-voters.md) | Demotion and expulsion, the operator's words, and ranges that are down | |
| [damaged-manifest](damaged-manifest.md) | Telling a damaged manifest from a torn one | |
| [scrubbing](scrubbing.md) | Finding bad blocks before they gather | |
| [recovering-ranges](recovering-ranges.md) | Putting a new range in a lost one's place, and making a small cluster sound again | |
| [restoring-the-meta-group](restoring-the-meta-group.md) | Telling which records are right when every replica of the meta group has bad blocks | |
| [old-disks](old-disks.md), [disk-errors](disk-errors.md) | Disks that have gone back in time, or give errors | **The check of a log at a node's start**, here and in [old-disk](bugs/old-disk.md), by [confirmation](confirmed-replicas.md). **Birthmarks, objections, hearsay and doubts**, in many bug entries, by [identity](identity.md) |

## Clients and tools

| Entry | Subject | Since removed or replaced |
|---|---|---|
| [client-failover](client-failover.md) | Leaving a bad node quickly | |
| [proxies](proxies.md) | Working behind load balancers | The option `Connection: tidemark-reads`, by [streams](live-cost.md) |
| [pull-failures](pull-failures.md) | What a failed or doubled `pull` leaves behind | |
| [exec](exec.md) | Running a command only on a whole copy, and failing if any stage of it fails | |
| [sources](sources.md) | Instants of a followed database only where its tables are whole, and fencing its followers | |
| [follow](follow.md) | Following PostgreSQL, and finding what its stream leaves out | |
| [sync](sync.md) | A partner's whole night in one command: when a target is up to date, and when a snapshot is due | |
| [sync-postgresql](sync-postgresql.md) | Changing all tables in one transaction that reads them back before it commits | |
| [sync-delta](sync-delta.md) | Delta tables in a bucket, whose files are removed safely with no lock and no clock | |
| [pull-speed](pull-speed.md) | What limits `pull` and curl on a fast link | |
| [parquet](parquet.md) | Writing Parquet as the rows arrive, and going on after a kill | |
| [long-links](long-links.md) | Links that are long or drop often, and pieces that stayed with storage nodes | Its window was [replaced](download-window.md). |
| [download-window](download-window.md) | What a download asks for at once, and links that lose packets | |
| [pulling-parts](pulling-parts.md) | Fetching Parquet parts in spans, and shards | |
| [publishing](publishing.md) | Putting a file, a folder or parts in place, in one way | Swapping parts one by one, by [an exchange of folders](bugs/one-whole-copy.md) |
| [column-types](column-types.md) | The forms of `date`, `uuid`, `json` and `bytes` | |
| [backups](backups.md) | Backing up a whole cluster in parts, and restoring it in one step | |
| [continuous-backups](continuous-backups.md) | Backups in buckets, encrypted, and in rounds of changes | |
| [column-identity](column-identity.md) | Telling a backup's column from another of its name | |
| [load-declarations](load-declarations.md) | What the user declares to `load`, and why no rule can tell it | |
| [load-order](load-order.md), [load-guessing](load-guessing.md) | The order in which `load` writes a file, and how much it guesses | |

## Bugs

[bugs/](bugs/) has a file for each bug that was found in release 0.2 or in a fix to it, and for some later ones. That says how it was found, how it showed, its cause, the fix, the test and the cost.
The bugs that are still open, wholly or in part, are the [known issues](../README.md#known-issues).
Fixes that speak of a transaction's anchor or of its ranges' votes were replaced by [verdicts](verdicts.md), and the reads of [frozen-clocks](bugs/frozen-clocks.md) by [confirming-reads](confirming-reads.md).
