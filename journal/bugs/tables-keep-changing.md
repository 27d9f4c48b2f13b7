# Transactions got 503 just after their table was created again

**Found by** the fault suite.

**How it showed.** Transactions were told that their tables keep changing, 36 times in one run, though each table had changed once.

**Cause.** A request that is refused by an old view is tried again, up to four times. Any change to the catalog counted, such as an export's start. A request for a missing table used up its tries on those, and then met the creation.

**Fix.** From its second try on, a request goes again only if one of its own tables has changed, and otherwise gets its refusal at once. It outlasts 32 such changes. A higher limit alone would have made each 404 on a busy cluster slower.

**Test.** `api.TestARequestOutlastsItsTablesCreationHoweverOftenOthersChanged`.
