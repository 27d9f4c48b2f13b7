# A backup with a time in the year 0000 did not load back

**Found by** a model that compared the manual's promises with each other.

**How it showed.** Release 0.1 stored times such as `0001-01-01T00:00:00+01:00`, which is in the year 0000 in UTC. Later releases export such a row, but `load` refused it, and so the whole backup.

**Cause.** Release 0.2 refuses that year in every write, because PostgreSQL and Python cannot read it. A restore is a write too.

**Fix.** A `put` can carry `allow_year_zero`. `load` sends it for a line that is byte for byte what an export of the table would have, and refuses that year in any other line as before.

**What was weighed.** Taking the year from everyone again would let one program's zero time break every partner's load into PostgreSQL, which is why it is refused. Letting the nodes go by the time's spelling would need no new field, but would make one value valid or not by how it is written.

**Test.** `load.TestAnExportWithTheYearZeroLoadsBack` and `e2e.TestARowOfTheYearZeroIsRestored`.

**Cost.** One more field in the interface. The log and the disk are as before.
