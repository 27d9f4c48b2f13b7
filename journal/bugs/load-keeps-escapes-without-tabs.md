# A text dump with bars or commas kept its escapes

**Found by** a model-run test of the clients.

**How it showed.** `load` stopped at `\N` and advised `--null '\N'`. With that it stored a line break as `\n`, and doubled each backslash.

**Cause.** Escapes were suspected only in a file with tabs.

**Fix.** `--null '\N'` is as good a sign of that format, so it turns the check on, also inside quotes, where MySQL escapes too.

**Test.** `load.TestEscapesStopATextDumpWithAnyDelimiter`.

**Cost.** A true CSV with `\N` for null and such backslashes in its text needs `--verbatim`.
