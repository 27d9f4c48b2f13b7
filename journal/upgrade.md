# Upgrading from release 0.1

**The problem.** The golden cluster showed that a released folder opens. It ran none of the released programs, so nothing showed that their downloads resume, that their Go client works, or what a mixed cluster does.
Release 0.1's manual tells operators to upgrade one node at a time.

| Option | Why, or why not |
|---|---|
| Keep the released binary in the repository | It is tens of megabytes for each platform. |
| Record the released clients' requests | A recording does not retry, resume, or read its own state file. |
| **Build the release from the repository's history** (`183aa42`) | It takes about 20 s, so these are long tests. A checkout with no history skips them and says why. Any other failure to build fails them. |

A program that is built with the released Go client writes throughout, and prints each commit's timestamp. Every file is compared with a replay of that record at its instant.

A rolling upgrade stays refused. The released nodes would ignore roles, observers and schedules, and so apply the meta group's log differently. The old recipe waits for a whole cluster after each node, so it stops at its first, and that node can still go back.
The tests found no fault. They cover three nodes on one machine, without TLS.
