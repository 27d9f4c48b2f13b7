# A continuous backup that was started without `--keep` pruned by the default

**Who found it.** A model-run tester of release 0.6. The manual admitted it.

**How it showed.** A backup that ran with `--keep 2160h` was started again without the flag. Within five rounds, and with no message, it deleted the instant of 60 days ago (4 of 4 runs).

**The cause.** The setting was stored nowhere.

**The fix.** Every entry has the terms of its run: `--every`, `--keep` and `--lease`. A run takes from the last entry whatever it is not given. Release 0.6 ignores the field, so it can still restore such a backup.

A backup of release 0.6 has no terms, and these were the options:

| Option | Why not |
|---|---|
| Take the default | That is the bug. |
| Take the age of the oldest instant | After 60 days of `--keep 90d`, it would keep only 60. |
| Refuse to run | An unattended backup would stop at the upgrade. |
| **Keep everything, and say so** | Chosen. |

**What it costs.** Such a backup grows until one run is given `--keep`. An entry has about 100 bytes more.

**The tests** are `backup.TestARunKeepsWhatTheLastOneKept` and `backups.TestABackupRemembersItsFlags`.
