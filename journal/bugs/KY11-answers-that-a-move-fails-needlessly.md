# KY11: answers that fail after a move, though they need not

- **Found by:** the checks of 0.6.0's connectors and clients, and the review of its design.
- **How it showed:** A sampled answer ended in `answer_failed` at `list[Callable]` and `asyncio.run`, or after any move on an engine that continues nothing (R1). With `stream_unsafe`, Messages and Responses got a call only at its end, and still lost it with its engine.
- **Cause:** Anything like a call's opening near a tool's name was doubted, though a parser had read it. Text was streamed that only luck could repeat. The translation kept calls back whatever the gate did.
- **Fix:** A sampled answer is doubted only at markup that a parser is known to have. Sampled text is held back if the proofs show no way to continue it or to hold it to a grammar. Calls are translated as they come.
- **Test:** `TestASampledAnswerSurvivesCodeThatOnlyLooksLikeACall`, `TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt`, `TestCallsThatAreNotHeldBackComeAsTheyAreMadeOneAtATime`.
- **Cost:** On vLLM with gpt-oss, sampled text beside tools no longer streams. Its reasoning does.
