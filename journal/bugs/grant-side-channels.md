# A shared measurement showed a grant's hidden condition

**Found by** a model's reading of the code.

**How it showed.** An export is active at once if an equal slice has been measured. A partner with the hidden condition `id < 100` could ask for `id < 200`, see that it changed nothing, and so search for the bound. Another partner could test guesses at that grant.

**Cause.** A measurement was named by what the grant and the request select together.

**Fix.** From cluster version 5, if the grant has conditions, the name also has the grant and the request each by itself. Keys with equal grants still share, which naming the key would have ended for no gain.

**Cost.** A slice is measured and cached twice if one key has it by a grant and another asks for it. Both still read the same sorted copies.

**What is left.** Preparing takes longer the more of the table it reads, and timestamps rise with every write. So a partner can still estimate the table's size and activity, and with many trials how its grant narrows the reading.
Hiding that would take a full scan for every slice, and an oracle for each partner.

**Test.** `meta.TestNoSharedMeasurementShowsAGrantsCondition`, which also shows the old result at format 4.
