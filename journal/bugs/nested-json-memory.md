# Deeply nested JSON took megabytes for each request

**Found by** a model-run stress test, which once saw a node at 817 MiB, and had no time to repeat it.

**Cause.** This was found by reading. The JSON decoder recurses, and allows 10,000 levels. So a body of 10 KB, which is too light for any gate, can grow its goroutine's stack to megabytes, and a node takes thousands of calls at once.

**Fix.** One pass over each body counts the depth outside strings, and refuses more than 64 levels with 400, before the decoder sees it. No request has more than four. The decoder has no setting for its limit.

**Test.** `input.TestOnlyDeepNestingIsRefused` and `api.TestDeepJSONIsRefusedBeforeItIsDecoded`.

**Cost.** Every transaction's body is scanned once more.
