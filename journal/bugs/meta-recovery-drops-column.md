# The meta group's recovery carried out a drop that had never committed

**Found by** a model-run tester, in [that recovery](meta-group-lost.md).

**How it showed.** A leader logged the drop of a column alone, and lost power. The others went on with the column, and were then lost. The recovery from that leader's disk erased every value of the column, and its plan said nothing.

**Cause.** The recovery applies the whole log, since its end may have been acknowledged. It compared the tables with their replicas only for changes that the log lacked. The model let a replica lag, and never run ahead.

**Fix.** A change of columns stands only if a committed catalog or a replica of the table has it. Otherwise it is left out, and the plan says so. A drop can be made again, and erased values cannot be had back.

**Test.** `recovery.TestARecoveredMetaGroupDropsAColumnOnlyIfThatIsKnownToHaveCommitted`.

Changes of keys at the end of the log still take effect. An admin asked for each, and the plan lists the keys that will work.
