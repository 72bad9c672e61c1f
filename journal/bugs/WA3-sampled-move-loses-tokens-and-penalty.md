# WA3: a sampled answer moves without its special tokens or its presence penalty

- **Found by:** a reading of the first fixes for moves.
- **How it showed:** The next engine's prompt lacked a special token that the stream had left out, and no word of the earlier text was penalized.
- **Cause:** Only a repeat kept those, and a sampled repeat differs.
- **Fix:** Event ids list such tokens, and a checksum shows whether any is missing. The gate applies the penalty itself, also in a long context and after a worker if the engine has a prefix cache. A message gets its frequency penalty as a bias. **Some penalties, and messages, are not fixed:** see [sampled answers](../moves-that-keep-everything.md#sampled-answers).
- **Test:** `TestASampledMoveKeepsASpecialTokenThatHadAStepOfItsOwn`, `TestASampledAnswerGoesOnWithTheTokensThatItsStreamLeftOut`, `TestASampledAnswerNeverGoesOnWithOtherTagsThanItMade`, `TestTheGateAppliesAPresencePenaltyAfterAMove`, `TestAPresencePenaltyOutlastsTheMoveOfASampledAnswer`, `TestAPresencePenaltyOutlastsALongContextAndAWorkerOnAnEngineWithACache` and `TestAFrequencyPenaltyGoesOnWithAMessage`, all seen to fail without the fix. `TestAMoveKeepsEveryFieldOfVLLM` checks both on real vLLM. The checksum at first failed a reread after hidden reasoning, which it cannot check: `TestATagInHiddenReasoningFailsNoReread`.
- **Cost:** vLLM is asked for token ids in every stream, sampled ones too. Each draw that is turned down costs a `/tokenize` and a new call, which reads the context again if the engine has no prefix cache. A sampled answer with a special token of unknown place fails if it moves. Each vLLM gets about ten more calls as it comes up. Sampled text does not stream with a negative presence penalty.
