# Status called a serving cluster unavailable

**Found by** a model-run tester.

**How it showed.** One of three nodes waited at its start, for a mistyped `--advertise`. Asked there, `status --secret-file` said that the meta group was down, between two writes that succeeded.

**Cause.** A node that cannot ask the meta leader calls the roll of the members. It took its own failure to mean that the group was down, whatever they reported.

**Fix.** The meta group is judged by the reports, as the ranges are. It serves if it has its majority and one of them leads.

**Cost.** None. Such an answer still lacks what only the meta leader knows, such as the number of snapshots.

**Test.** `control.TestANodeThatWaitsAtItsStartInventsNoOutage`.
