# `pull` left a file that only its owner could read

**Found by** a model-run test of the clients.

**How it showed.** Yesterday's file was archived while tonight's pull ran. The new file had mode 0600, and so did every later night's.

**Cause.** The part file is private if there is a target, until it takes on the target's permissions. Nothing widened it if the target had gone by then.

**Fix.** With no target, `pull` makes an empty file beside the part, and gives the part that one's permissions.

**What was weighed.** Computing 0666 less the umask needs a call that changes the umask for all threads, and ignores a folder's default access control list.

**Test.** `pull.TestAFileIsNotPrivateBecauseTheOldOneWasMovedAway`.

**Cost.** None.
