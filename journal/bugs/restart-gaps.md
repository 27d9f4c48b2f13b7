# A crash during a restart needs an operator, and a missing file goes unnoticed

**Open.** Model-run testers **found** both. Neither lost data or gave a wrong byte.

**A spent farewell.** One machine goes silent. A second is restarted in order, crashes within about a second of its start, and is started again. Three nodes then answer 503 until `nodes vouch` (3 of 5 runs), and on six, 6 of 24 ranges stopped (1 of 2).
A crash after the start does no harm (3 of 3), and nor does SIGTERM.

The process claims its farewell in its first round of questions, and each peer grants that to one process only. It then waits a second for the dead peer before it writes a marker. A crash there leaves neither.
By reasoning, it could note the claim in the marker first, and let the next holder repeat it.

**A missing run.** A node loses a file of `data/store/runs` that a live snapshot needs. It starts, its scrubber finds nothing in two passes, and `under_replicated` is 0 (4 of 4). The instant has one replica fewer until a download reads it there. The same file, emptied, is reported (3 of 3).

The scrubber looks for missing files only in a store that is known to be damaged, and a start only lists the folder.

**Tests.** `whole.TestACrashDuringARestartNeedsNoOperator` is marked as expected to fail. The missing run has no test yet.
