# An error repeated the password of a URL that was given in the wrong place

**Found by** a model that tested `follow` as a user.

**How it showed.** `sources verify` takes PostgreSQL's URL, so it is natural to give it to `sources` or `sources release` too. Their errors repeated it, password and all, as did `--publication URL`.

**Cause.** Only the commands that expect a URL kept their arguments out of messages.

**Fix.** The one place that prints a command's error masks the password of any PostgreSQL URL in it.

**Test.** `TestAURLInTheWrongPlaceShowsNoPassword` in `rigs/following`.
