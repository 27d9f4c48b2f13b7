# Unattended commands exit at faults that would pass

**Open.** A command should outlast whatever passes by itself. Eight places now decide what that is. Model-run testers **found** these. Each is loud, and a new run works.

| Bug | How it shows | Cause |
|---|---|---|
| Credentials renew | With the bucket's clock 2 s ahead, a continuous backup exits at the first renewal (2 of 2). | The SDK is given no window before the expiry, and `ExpiredToken` counts as a refusal. |
| Their issuer is down | In an outage of 12 s, a new `sync --deadline 60s` exits at once. | Any failure to get credentials counts as having none. |
| PostgreSQL switches over | With `target_session_attrs=read-write`, `follow` exits while every host is a standby (3 of 3). | A failure to connect that is not of the network counts as needing a person. |
| `sync` loses its cache | After a kill, a run with an empty cache exits with 3, and says that the export was released (5 of 5 with `--limit-rate`, and 3 of 6 without). | Confirmed bytes give the same reason as a deletion. `sync` tells them apart only by whether any table has brought bytes. |
| A table is revoked while `sync` waits for room | It exits with 6, and takes none of the other tables (2 of 2). | It lists the tables once, and retries that list for the whole wait. |
| An export of changes ends | The Go client's `Download` cannot renew it: `unknown column "_op"` (6 of 6). `pull` is spared. | The renewal asks for every column of the export's schema. |

**Tests.** `bucket.TestCredentialsThatRenewThemselvesAreNotDeniedForGood`, `following.TestAServerThatIsReadOnlyForNowNeedsNoPerson` and `whole.TestADownloadOfChangesGoesOnUnderANewExport` are marked as expected to fail. The lost cache and the revocation have no test yet.
