# X3709: `connect` gave the Vercel AI SDK a 502 for a tool call that it could not translate

**Found by** the third check of clients and connectors.

**How it showed.** That SDK repeats every 5xx, so a router gives it `answer_failed` as a 424. Through `connect`, unstreamed Messages gave a 502.

**Cause.** One of the two places where `connect` makes that error did not look at the client.

**Fix.** It does.

**Test.** `TestTheVercelSDKDoesNotRepeatAnAnswerThatCannotBeTranslated`.

**Cost.** None.
