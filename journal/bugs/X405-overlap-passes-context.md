# A request that just fitted its context failed at a failover

**Found by** the check of the fixes to the request path.

**How it showed.** With tools on offer and `max_tokens` set to the context less the prompt, the stream ended in "you requested 4110 tokens" of 4096.

**Cause.** The engine's cap was raised by the overlap's bytes, which are more than its tokens, and the engine's 400 was taken for the client's fault.

**Fix.** On that error the overlap is asked for again with nothing added. If it then meets the engine's cap before the client's, one more call makes the last tokens.

Going on from the end instead would have brought R1 back for every client that sets its cap this way. Sending no cap would have hidden a context that really is too short.

**Tests.** `TestAnOverlapNeedsNoMoreContextThanTheRequest`. A third of the failover property test's requests now have such a cap.

**Cost.** One rejected request for each overlap. A tool call that runs to the very end of the context is cut earlier by the overlap's tokens, and ends in `length`.
