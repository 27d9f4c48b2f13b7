# Some of what libpq and Delta allow is ignored or fails

**Open.** What they allow should work, or be refused by name, and no security setting should be ignored. Model-run testers and a model-run review **found** these.

| Bug | How it shows | Cause |
|---|---|---|
| Variables are ignored | `PGSSLCRL` has no effect, so a revoked certificate passes. By reading, nor has `PGHOSTADDR`. | pgx does not read them. **Fixed:** seven such variables, and `~/.postgresql/root.crl`, are now refused by name. Checking a list ourselves would be a feature. |
| URLs are refused | `keepalives`, `gssencmode`, `hostaddr`, `sslcrl` and three more options work in `psql`, and fail in `sync`. `follow` reads URLs in the same way. | pgx sends the options that it does not know to the server, as settings. |
| A change data feed cannot be read | After a partner has enabled one, `sync` succeeds, but deltalake's `load_cdf` fails for that version (2 of 2). | Our `remove` actions lack `size`, `partitionValues` and `extendedFileMetadata`. |
| `verify` rejects a first checkpoint | A partner checkpoints version 0, and `verify` calls that damaged, also after the next `sync` (2 of 2). | `deltalog.Hint` returns 0 both for version 0 and for unreadable text. |

The review also listed smaller mismatches, of which it ran only the first.

- A checkpoint's `stats_parsed` is ignored, so our next checkpoint loses those statistics.
- Tombstones are dropped after seven days, whatever the table's retention. Another writer's `VACUUM` can then remove files that `--keep 30` promises.
- Other writers of a Delta table are safe only if they too create commits conditionally.
- S3's directory buckets lack the listings that we use, and in versioned buckets pruning frees nothing.
- `follow` makes no failover slot, so a failover needs `--recopy`.
- age's plugin recipients are refused with misleading advice.

**Tests.** `pgdial.TestARevokedCertificateIsRefusedOrElseTheListIs` and `pgdial.TestASecuritySettingThatWouldBeIgnoredIsRefusedByName` hold the fix. `pgdial.TestTheOptionsOfLibpqAreNotSentToTheServerAsSettings` and `week.TestAPartnerMayCheckpointTheFirstVersionAndKeepAChangeDataFeed` are marked as expected to fail. The smaller mismatches have no test yet.
