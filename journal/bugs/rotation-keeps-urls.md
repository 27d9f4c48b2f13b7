# A leaked secret's URL outlasted the rotation

**Found by** a model-run tester. The manual admitted it.

**How it showed.** The holder of a leaked secret made an export, and downloaded nothing. `keys rotate` ran with no overlap. Five seconds later the secret was refused, but the URL gave the whole table, and had a lease of 8 hours. It showed 3 times of 3.

**Cause.** A URL's signature, and an export's S3 credentials, depended only on the export and the cluster's secret. An admin's secret could likewise list every partner's URLs, and those outlasted even its deletion.

**Options.**

| Option | Why not |
|---|---|
| End the exports that the secret made | It can also list the URLs of those that its successor makes during the overlap, and an admin's can list everyone's. |
| End all of the key's exports | A routine rotation would end a sound pull when its overlap ran out, days later. It does nothing for an admin's secret. |

**Fix.** From cluster version 7, a signature and an access key end with an id of the secret that asked for them, and are signed by a key that is derived from that id. A node serves them only while that secret opens its key, by the same check as for a bearer, and breaks off their downloads when it ends. The parts that a URL lists are signed for the same secret. A resume token needs a URL, and so ends with it. Nothing new is stored.
Our first thought was to append the id to the signed name. But a text export ignores its name, so the id could have been moved there from the signature.

**Cost.** A pull no longer outlasts its secret, which [an earlier fix](pull-stops-at-rotation.md) had made it do. It keeps its export and its bytes, and goes on when it is run with the new secret. Each request by URL looks through the keys for its id.

**What is left.** A URL that was given before version 7 names no secret, and ends only with its export.

**Tests.** `whole.TestASecretThatHasEndedOpensNoURLAndNoBucket`, `api.TestADownloadIsBrokenOffWhenItsSecretEnds`, `e2e.TestAPullStopsWithItsSecretAndGoesOnWithTheNext` and `signing.FuzzAURLKeepsItsHolder`.
