# `load --create` turned versions into dates

**Found by** a model-run tester.

**How it showed.** A column of `15.1.2507` and `15.2.1118` came back as `2507-01-15` and `1118-02-15`, even with `--verbatim`. The part number `1001/2/3` became a date too.

**Cause.** Any three numbers that a calendar allows counted as a date, but for a list of exceptions that all began with the year.

**Fix.** `dateMayBeCode` asks for evidence instead. A month's name, a time of day, or the form that an export writes is enough. Three bare numbers need a usual year, and between points also two digits each, or `--date-order`. With `--verbatim`, only that flag makes dates of dotted numbers. Anything else stays text, with a note, which loses nothing.

**Options that lost.** The year alone misses `16.1.2019`. Taking only ISO dates would make text of nearly every spreadsheet's.

**Cost.** `15.1.2027` needs `--date-order`, and `14/10/1066` needs `--definition`. A column in which every code looks just like `13-01-2019` is still taken for dates.

**Test.** `load.TestCreateKeepsVersionsAndPartNumbersAsText`.
