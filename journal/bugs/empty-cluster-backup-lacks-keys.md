# A backup of a cluster without tables lacked its keys

**What happened.** In release 0.5, `backup` of a cluster that had keys and no table exited with 0, and its `keys.json` had no key. With `--name` it failed after writing the manifest. It was found by trying the first encrypted backup on an empty cluster, by mistake.

**Cause.** Such a cluster takes no snapshot, so its plan has the timestamp zero. That is also the timestamp of a missing plan, and of the stub that holds only a snapshot's name. The plan was taken for saved already, and the manifest was made from the stub.

**Fix.** A plan without a timestamp is always written. The test is `backups.TestABackupOfAClusterWithoutTablesHasItsKeys`.
