# A standby took the older of two backups without asking

**Found by** a model-run tester, who tried to break [an earlier fix](restore-forgets-drops.md).

**How it showed.** A standby took a newer backup with `--revive-columns`. It went on refusing that backup, and took the older one unasked, which showed a partner dropped values.

**Cause.** A column that had an id kept it, although it now held another column's values.

**Fix.** A load records which columns it was asked to revive, and those take the backup's ids. A column that this cluster added after a drop of its own keeps its id, so the cluster's later backups still restore unasked.

**Cost.** A list of names on a hidden table.

**Test.** The standbys of `meta.TestAColumnKeepsItsIdentityThroughRestores`.
