# The Vercel AI SDK sent a request that had failed for good three times

**Found by** a check of the clients.

**How it showed.** Each `answer_failed` came three times, so a request that crashes engines could take 18.

**Cause.** That SDK ignores `X-Should-Retry`, and repeats every 5xx.

**Fix.** A client whose `User-Agent` has `ai-sdk/` gets `answer_failed` with the status 424. Giving that to all would break programs that expect the 502.

**Test.** `TestTheVercelSDKIsGivenAStatusThatItDoesNotRepeat`. The rule and the header are from the SDK's source.

**Cost.** One status depends on the client. A proxy that replaces `User-Agent` undoes it.
