# A failover after hidden reasoning lost text

**Found by** the request-path check, on a mock.

**How it showed.** With `include_reasoning: false` and a failover after the first token of text, `1110` arrived as `10`. After a first token of `\n\n` the answer was empty.

**Cause.** The gate knew of reasoning only by its bytes, and hidden reasoning has none. So it took one character to have cost 41 tokens, and its repeats for an echo. Nor did it know that there had been thinking.

**Fix.** Reasoning is known by its tokens too. An echo is dropped once, and only if the proof saw the engine echo, or the text is too long for the tokens made.

**Test.** `TestHiddenReasoningCostsNoText`, `TestAnEchoedPrefixIsDroppedButARepeatIsNot`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets`.

**Cost.** None.
