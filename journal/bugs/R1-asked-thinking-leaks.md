# Thinking was sent as the answer after a failover

**Found by** the request-path check, on a mock.

**How it showed.** A request switched thinking on, on an engine that appends text to the prompt as SGLang does. After a failover in the text, the client got new thinking as `content`, in 11 runs, and then `[DONE]`.

**Cause.** The engine was proved only with its template's defaults, under which that model does not think. With thinking on, the text lay in an open block.
The gate sent any continuation that was labelled as reasoning as text, and the router took that for progress and moved the answer again.

**Fix.** An engine is proved with thinking as it is, on and off, and a request goes by its own setting. Thinking is switched off once it is over, unless the engine is proved to continue reasoning.
A setting can also hide in a prompt, so the label is believed to be wrong only where the proof saw it wrong. Otherwise the output is held until the model itself ends it, and anything else has the answer written afresh.
If relabelled text has gone out and another answer follows, the error is final.

**Test.** `TestEachSettingOfThinkingHasItsOwnProof`, `TestReasoningThatIsNotProvedToBeTextIsNeverSent`, `TestThinkingThatWasSentAsTextEndsTheAnswer`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets` on "DeepSeek on SGLang".

**Cost.** A proof takes four more one-token requests, or up to 16 more where the switch changes the prompt. Text that is mislabelled unforeseen comes all at once, at its end.
