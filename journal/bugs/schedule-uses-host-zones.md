# A node with old zone files planned the night an hour off

**Found by** checking the manual's claim that the program has its own zone data.

**How it showed.** With rules for Asia/Almaty from before 2024 in `ZONEINFO`, a schedule for 02:00 was planned for 20:00 UTC, and not 21:00. `load --time-zone` read the same files.

**Cause.** We took `time/tzdata` to replace the machine's files. But `time.LoadLocation` reads `ZONEINFO` and the system's folders first, and the embedded data only for a name that they lack.

| Option | Verdict |
|---|---|
| Set `ZONEINFO` at the start | It needs a file on disk, and other names still fall through to the machine's. |
| Reach `time/tzdata`'s loader with `linkname` | It is private to Go's runtime. |
| Store each schedule's rules with it | A new release could not correct them, and `load` would not gain. |
| Embed Go's `zoneinfo.zip`, and use `LoadLocationFromTZData` | Chosen. It takes the place of `time/tzdata`, which holds the same archive. |

The archive has no `localtime` and no [`right/`](leap-second-zones.md), so the list of refused names is gone. Spellings that found a machine's file, such as `posix/Europe/Berlin`, still load, since stored schedules may have them.

**Tests.** `zones.TestAZoneDependsOnNoMachinesFiles`, and `TestNothingLoadsAZoneFromTheMachine`, which forbids the call in the whole tree.

**Cost.** A change to a zone's rules needs a release, after `go generate ./internal/system/zones` with the latest Go.

**A model-run tester** upgraded schedules with six odd spellings that 0.5 took. One in `posixrules` stopped, and a backup that had it could not be restored at all. That name now loads as New York, to which the database's own build links it.
