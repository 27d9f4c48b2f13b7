# Anyone's export of a backup's round went unaudited

**Found by** a model-run tester.

**How it showed.** An admin's key that ran no backup took the id and the round from `tidemark backups --json`, and ran `pull --snapshot backup/ID/ROUND`. It got every row. No audit line named that key, and there was no delivery. It showed 2 times of 2. A named snapshot gave four lines and a delivery.

**Cause.** A continuous backup's exports are exempt, since it may have thousands a day. The exemption went by the snapshot's name alone.

**Options.** Recording every round's exports would grow the meta group for good. Going by the key alone misses a `pull` with the backup's own key, and many clusters have only one admin's key. Going by the request's word alone lets anyone claim it. Refusing other exports would stop a backup that an earlier release runs.

**Fix.** An export is exempt only if its request says that it is the backup's, in the header `Tidemark-Backup`, and has the key that last advanced that backup. A key that takes a backup over logs `backup claimed`. Any other export is logged, leaves a delivery, and gives 410 once it has ended. Before cluster version 7 the header alone decides the lines of the node that is asked, and there is no delivery.

**Cost.** A backup that release 0.6 runs sends no such header, so its exports are logged and recorded until it is upgraded.

**Tests.** `api.TestOnlyABackupsOwnExportsGoUnaudited` and `meta.TestABorrowedExportOfARoundIsRecorded`.
