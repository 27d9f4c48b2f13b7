# A load during a pin made one giant piece

**Found by** two model-run tests, of stress and of exports.

**How it showed.** A snapshot that was taken during a bulk load had one piece of 75 to 275 MiB. The Go client refuses a piece over 64 MiB, so no `pull` of that instant could ever finish.
With long keys the piece's index passed the 32 MiB that nodes accept from each other, and a plain GET failed too (`giant-piece-index`).

**Cause.** Arming copies the range's segments. Writes at or below the instant were added to those copies until the pin was ready, but only the live segments were ever cut.

**Fix.** There are two parts, since instants with such a piece exist.

- A pin cuts its own segments as they grow, by reading the rows that it sees so far. Cutting them at the live segments' keys would not do: once a write above the instant has come, their totals differ.
  This hangs on a new flag, `Cuts`, in the `Arm` command. Without one, replicas that replayed an old log would list other pieces than those that had saved the result.
- A node that lists a piece of over 8 MiB has the replicas scan it, and divides it. A row belongs to the part in which its first byte falls, in steps of 4 MiB of NDJSON. So the parts depend only on the rows,
  and not on which ranges hold them at the time. Nodes must agree, or a digest from one would not fit a piece from another.

The second part alone would have mended everything with no change of format. But each node scans the piece before it can list its section, at the governor's pace, while the load that caused it may still be running.
Letting the client fetch a long piece in parts would have helped neither released clients nor the nodes' own limits.

**Tests.** `ranges.TestALoadWhileAPinIsArmedMakesPiecesOfTheUsualSize`, which also checks what an older log leads to; `ranges.TestInstantsReadTheSameWhateverIsWrittenAroundThem`;
and `export.TestAPieceThatAnOlderPinLeftTooLongIsDivided`. In a one-off run, 4dc95b4 made a piece of 275 MiB on three nodes. After an upgrade, two nodes listed the same 69 pieces within 0.3 s, and both releases' `pull` got the same bytes as before.

**Cost.** A field in the command and in the pin, and three in the messages between nodes. While a pin is armed, a load measures its rows twice.
