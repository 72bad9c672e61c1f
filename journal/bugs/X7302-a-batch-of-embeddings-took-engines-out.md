# X7302: a batch of embeddings took healthy engines out in turn

**Found by** a second check of 0.6.0's clients.

**How it showed.** On real vLLM, 1,024 texts at 4,096 dimensions were computed three times. Both engines were declared hung, and other requests were refused.

**Cause.** vLLM writes a reply's JSON on its event loop, and meanwhile answers no check. The gate allowed 1.4 s of silence, whatever the reply's size.

**Fix.** While an engine owes large replies of embeddings, all its runs allow a second more for each 5 MiB. A probe that times out meanwhile is no evidence. One that fails at once still is.

**Tests.** `TestAnEngineMayStopToWriteALargeReplyButNotForGood` and `TestALargeReplyHidesNoDeadEngine` (`core/run`).

**Cost.** An engine that really hangs under that batch is left 17 s later.
