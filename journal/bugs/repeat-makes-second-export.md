# A retried POST made a second export after its key's limit had changed

**Found by** a model-run tester.

**How it showed.** A partner asked for an export with an `Idempotency-Key`, and its key's `max_lease_s` was raised. The same request then made another export, of a later instant.

**Cause.** A request was identified by its settings with the defaults filled in, and the key's limit shortens those.

**Fix.** From cluster version 5 it is [identified by what was sent](../first-outcomes.md#exports).

**Cost.** A request with an id, whose defaults its key shortens, asks the meta leader once more. An export from before version 5 is still found only under the limit that it was made with.

**Tests.** `TestARetriedPostGivesTheSameExportsWhateverItsKeyMayAskForNow` and `api.TestAnExportThatWasMadeBeforeVersion5IsFoundByItsRepeat`.
