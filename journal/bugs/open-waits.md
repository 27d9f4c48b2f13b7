# Waits that are still open

No fix was tried for these. Each costs time and no data, and has a test that is marked as expected to fail.

| Bug | Found by | Cause | Test |
|---|---|---|---|
| catalog-slow-link | A model's reading of the code | [A node gets 256 KiB of the catalog in each round trip, and stops serving once it is 4 s behind](catalog-slow-link.md). | `whole.TestANodeOnASlowLinkServesWhileTheCatalogGrowsByMegabytes` |
