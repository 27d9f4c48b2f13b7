# Status forecast a repair that could not begin

**Found by** `whole.TestStatusShowsWhatRepairHasLeftToCopy`, in one run.

**How it showed.** With no node to copy to, `status` said that repair ran at 14 bytes a second, and would end in 70 minutes.

**Cause.** The pace was how quickly the backlog's bytes fell. They also fall when rows or tables are deleted.

**Fix.** Only a replica that a range has gained counts. The meta leader remembers the ranges that lacked one at its last sample.

**Cost.** One entry for each such range.

**Test.** `control.TestThePaceOfRepairCountsOnlyWhatWasCopied`.
