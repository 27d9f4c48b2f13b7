# With a dead export node, an abandoned export never ended as idle

**Found by** a model-run test of the fix for [exports that ended while their partners were told 503](idle-while-503.md), which caused it.

**How it showed.** An export node had long been dead. After any change of meta leader, an abandoned export held its history for its whole lease.

**Cause.** A dead export node excused, without bound, any export of which no use was known. A new leader knows of no use of any older export, and counts the node's silence only from its own election.

**Fix.** That excuse holds only for exports made under the present leader. An older one is excused until `--dead-after`, and for good once it has been seen at the node.

**Test.** `control.TestADeadExportNodeDoesNotKeepAnUnusedExportForGood`.

**Cost.** A partner that has yet to use its export node, which is cut off across a change of meta leader, has `--dead-after` and `idle_s` together before its export ends.
