# A partner's last request was listed in part

**Found by** a model-run tester.

**How it showed.** A partner took three tables in one batch. Once its key had been narrowed, or one of the tables deleted, `deliveries --latest` left out some of the three.

**Cause.** The query read only as many records as the key had tables now. A batch that had one table twice was cut in the same way, and so was one whose records passed a page's bytes.

**Fix.** It reads on until it meets an export of an earlier request.

**Cost.** It reads at least four records for each partner.

**Test.** `meta.TestAPartnersLastRequestIsListedWholeWhateverItsKeyHasNow`.
