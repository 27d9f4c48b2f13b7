# A long resume token got nginx's 502

**Found by** reading the documented configuration.

**How it showed.** A page that ended on a key of 2,047 NUL bytes got 502, and nginx logged "upstream sent too big header". No retry could pass that row.

**Cause.** A token holds the encoded key, in which a NUL takes two bytes, in base64. That came to 5.5 KB, and nginx keeps 4 KiB for an answer's headers.

**Fix.** The documented configuration has buffers of 16 KiB, both for those and for URLs, as a node has.

**Test.** `TestTheDocumentedProxyConfigurationsWork` reads and pages through such rows.

**What is left.** nginx's defaults still refuse such a token, which the manual says.
