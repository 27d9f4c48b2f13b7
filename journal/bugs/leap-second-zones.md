# A schedule in a zone under `right/` fired an hour early

**Found by** a model-run test of the operator's tools.

**How it showed.** `right/Europe/Berlin` was accepted, and gave a next time that was an hour out.

**Cause.** Some systems have a second set of zone files, which count leap seconds and have no rules for the future. Go loads any file under the zones' folder.

**Fix.** Those names are refused, as `localtime` is.

**Test.** A case in `timetable`'s test of refused expressions.

**Cost.** An existing schedule with such a zone stops firing, and has to be made again.
