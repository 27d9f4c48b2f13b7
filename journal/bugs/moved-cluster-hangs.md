# A cluster that was moved to new addresses never started

**Found by** a model-run test of the operator's tools.

**How it showed.** Three stopped folders were copied to new machines and started with the right `--join`. Each logged `started`, and all answered 503 for ever.

**Cause.** Each node was vouched for by its peers at their new addresses, and then filled its book from the saved ones. An address changed only through the meta group, which needed the addresses.

**Fix.** [Each folder counts its moves](../peer-identity.md), and the address with more moves wins over the catalog until the catalog has it too. A late request to change an address back is ignored by the same rule.
`--join` need not name every node: a moved node that asks to be vouched for is told where the other moved nodes have asked from.

**Tests.** `TestACopiedClusterStartsAtNewAddressesAndKeepsApartFromItsOriginal` and `node.TestAMovedNodeFindsTheOthersThatHaveMoved`.

**Cost.** Two fields in `identity.json` and one in the catalog's nodes, within disk format 3. Old entries have no moves, and replay as they did.
