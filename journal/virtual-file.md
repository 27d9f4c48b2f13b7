# An export is a file that was never written

## Problem

Partners use curl, wget and aria2c. We tried those and five other clients against a mock server
(*experiment*, `experiments/download-tools.md`), and counted the ways to get a wrong file with exit status 0:

- A body with no length that is cut short: all of them.
- A URL whose content changes between two requests: five spliced the two together, at the right length.
- 202 for "queued": the JSON was saved as the export.
- A range that is answered short, or rounded to a row: curl, wget and Go.

These tools need a plain file: one URL, a known length, and any byte range exactly.

## Options

| Option | Against |
|---|---|
| Write the export to disk first | A copy of the table for each instant, and no first byte until it is done. |
| Stream rows, and resume by last key only | No length, no ranges, and stock tools cannot resume. |
| **Keep running totals, so that the file's shape is known without writing it** | Each write renders its old and new row in both formats. |

## Decision

The third. It needs a checksum that can be updated for one row in any order, so ours is the sum of the lines' CRC-32s.
That ignores order, so each piece is also checked at its own offset.

It brought a check that we had not planned for. Totals come from the write path, and bytes from a scan. Comparing
them for each piece catches a lost, doubled or damaged row before it is sent, whatever the cause.

The same experiment showed that a server cannot tell when a download is complete: it wrote every byte to a curl that
died 103 KB short. So an export ends only by DELETE, idleness, lease or budget.
