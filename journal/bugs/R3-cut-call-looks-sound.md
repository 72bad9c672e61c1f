# A tool call that was cut short looked sound

**Found by** the request-path check and the client check, on mocks.

**How it showed.** Half a call ended with `tool_calls` if `n` was 2, if the context or the server's own cap cut it, or if the request had `logprobs` and did not stream. The last also kept two equal ids.

**Cause.** The reason was corrected only for one streamed choice whose count was exactly `max_tokens`.

**Fix.** Calls are judged in one place, for each choice, streamed or not. Arguments that break off give `length` whatever the count, and so do none at all for a tool that requires some. Each choice is held against the cap by its own count.

**Test.** `TestEachChoicesCallsAreJudgedByItsOwnCount`, `TestCallsInAReplyThatWasNotStreamedAreMendedToo`, `TestNoCallIsInventedMergedOrPassedOffAsWhole`.

**Cost.** A model that itself stops before its last brace now gives `length`.
