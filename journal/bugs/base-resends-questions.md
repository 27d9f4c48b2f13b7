# `pull --base` cancelled its own uploads on a thin link

**Found by** a model-run test of the clients.

**How it showed.** With 256 kbit/s upwards and a second of queue, 31 pieces took 40 to 47 questions, although nothing dropped. The file was right.

**Cause.** A node says nothing until it has a whole question, so it is probed, and the probe waits behind the upload. The client took the node for stopped, and asked again.

**Fix.** A request is first given the time that its body takes at 8 KiB/s, as a commit is. The same run then took 34 questions.

**What was weighed.** The rest are most likely those of many pieces that share the link. Allowing for all uploads under way would cover them, but would make a quick link wait half a minute for a node that hangs.

**Test.** `export.TestAQuestionThatHoldsUpProbesIsNotSentAgain`.

**Cost.** A question waits longer for a node that hangs or is slow: 7 s for 20,000 rows.
