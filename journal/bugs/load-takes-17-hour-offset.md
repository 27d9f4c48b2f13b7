# `load` took the end of a time slot for an offset

**Found by** a model-run tester.

**How it showed.** `2027-01-31T09:00:00-17:00` loaded into an existing timestamp column as 02:00 on the next day, although the manual allows only offsets under 16 hours. The same line was refused after a row with another spelling.

**Cause.** Only the wider reading of times had that limit. A value or an NDJSON line that a node would take as it is never came to it, and nor did a file that was only skimmed.

**Fix.** All three first look for such an offset, and leave what has one to the wider reading.

**Test.** `load.TestAnOffsetOfSixteenHoursIsRefusedHoweverTheFileIsRead`, whose 18 cases with such an offset all loaded before.

**Cost.** The NDJSON of a table with a timestamp is searched once more, at 5 GB/s on one core.

## Two faults in that fix

Another model-run tester found both. The search went back to the string's opening quote for every match, so one valid row of 720 KB with 60,000 times `09:00-17:00` in a text took 17 to 21 s. It now goes back only over the time of day, and the tester's script takes 0.1 s. No test asserts that speed.

An offset whose sign was written `\u002d` also still loaded. The search now first replaces JSON's escapes of ASCII characters, which costs one more pass, and a copy of a text that has some. The test is `load.TestAnOffsetOfSixteenHoursIsRefusedHoweverItIsEscaped`, which failed before.
