# K4: a stream with `stream_unsafe` got its finish before its seal

**Found by** reading the relay, while fixing [a resume after the finish](K3-resume-after-the-finish.md).

**How it showed.** In a test, a client got its whole text and `finish_reason` with two of three registrars dead. Only `[DONE]` waited. So two clients could each have a finished answer.

**Cause.** The router sealed before a stream's final piece. For such API keys the gate sends the finish as it comes, which can be earlier.

**Fix.** The router also seals before a piece that finishes the answer.

**Test.** `TestAnUnsafeStreamGetsNoFinishBeforeItsSeal` (`serve/router`).

**Cost.** One more round of votes at the end of such a stream, if it has a caller's own key.
