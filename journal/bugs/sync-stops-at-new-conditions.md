# Sync stopped when a grant's conditions changed during a run

**Found by** a model-run tester, who narrowed a key's rows while a `sync` without `--snapshot` was downloading.

**How it showed.** It exited with 3 and left the earlier copy, although the manual says that it follows a changed grant. The next run worked.

**Cause.** The cluster ends such exports as `released`, just as when an operator deletes one to stop it. `sync` asks again, and stops unless the new exports show another grant.
But a partner is not shown its conditions, and at a later instant other rows prove nothing.

**Fix.** An export names the revision of its owner's key, which the catalog already had. That says only that the key has changed. A new reason for the end would have needed a new format, and would surprise clients that know the present ones.

**Test.** `week.TestARunFollowsAGrantWhoseConditionsChange`.

**Cost.** One field. If an operator both changes a key and deletes its export during one run, the run goes on.
