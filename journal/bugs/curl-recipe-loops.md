# The curl recipe never ended behind a proxy that refuses HEAD

**How it showed.** Behind a proxy that drops `Range`, curl cannot resume. The recipe asked with HEAD whether the answer had come from a node, and took a refused HEAD for an outage, so it tried for ever.
All three recipes also asked with HEAD whether the export had ended, so behind such a proxy they never learnt of it.

**Fix.** No recipe sends HEAD. curl's loop reads the headers of the download that failed. The question whether the export is still there is a GET at the file's end, which has no body and needs no `Range`.

**Test.** The stand-in cluster of the recipes' tests now refuses every HEAD.
