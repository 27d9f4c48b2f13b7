# Many calls for a long list took a node past its memory limit

**Found by** a model-run stress test.

**How it showed.** A writer made 900 calls at once for the ranges of a table that had 10,000. A node with a limit of 512 MiB went from 194 MiB to as much as 1,395 MiB. None got 429, and hundreds got 503, because the node was too busy to hear from the meta group.

**Cause.** Each call built its whole answer in memory, and then waited for the governor to send it. No bound counted either step. Every other list had the same fault, and so had the definition of a wide table, which can be 450 KB.

**Fix.** All of those go through one function. A node builds two long answers at a time, and the others wait for up to 2 s. An answer of over 8 KiB counts until it is sent, against 256 MiB of which one key may have half.
The list of ranges is fetched only once the call has its turn, since 900 waiting copies of it were a gigabyte by themselves. An answer that finds no room is refused and does not wait, because it would wait with its bytes in hand.

**Test.** `api.TestLongAnswersAreBoundedForEachKey`. The same 900 calls took a real node from 208 to 349 MiB, and each got 200 or 429.

**Cost.** Such a burst mostly gets 429. The definition of a wide table is paced like a list.
