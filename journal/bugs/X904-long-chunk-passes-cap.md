# X904: after a failover with tools, a chunk of several tokens passed the cap

**Found by** the check of the fixes to admission and status, with a mock engine. X404's fix was incomplete.

**How it showed.** With `max_tokens` 20, 8 tokens a chunk and a break at 16, the answer had 23.

**Cause.** The engine's cap is raised for the overlap, and the gate ended the call only after it had sent the chunk that passed the client's cap.

**Fix.** That chunk is dropped, and another call with no overlap makes just the tokens that are left (`serve/chat/overlap.go`). It cannot be cut, since nothing says where its tokens part.

**Test.** `TestAnOverlapKeepsTheCapWhenAChunkHasSeveralTokens` (`serve/chat`).

**Cost.** One more engine call in that case. With no overlap, a parser that goes by the opening may misread those last tokens, as in X405's last call.

**In a tool call** such a chunk [is dropped too](X404-call-passes-cap.md). An engine with no running counts still let a call pass the cap, by 5 tokens in a test.
Its closing count now voids the call, which is still held back, and another makes the tokens that are left: `TestACallWhoseCountComesLastKeepsTheCap`.
