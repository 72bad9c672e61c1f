# llama.cpp continued a last assistant item of Responses

**Found by** the client check, on real llama.cpp.

**How it showed.** The model went on with that item, where the API has it write a new message.

**Cause.** llama.cpp continues any last message from the assistant. Six forms of request were tried, and none switches that off.

**Fix.** Responses sets `add_generation_prompt`. An engine that is proved to continue unasked then gets an empty user turn after the message, also after a failover.

**Test.** `TestANewTurnIsOpenedOnAnEngineThatWouldContinue`, and `TestTranslationOnLlamaCpp` on the real engine.

**Cost.** A few more tokens of prompt.
