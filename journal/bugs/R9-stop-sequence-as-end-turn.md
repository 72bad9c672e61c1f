# A stop sequence was reported as `end_turn`

**Found by** the client check, on real llama.cpp.

**How it showed.** A Messages answer that ended at a stop sequence said `end_turn`.

**Cause.** llama.cpp's chat API says `stop` for both, and names no string.

**Fix.** Messages asks for the string's name with `ebbgate_name_stop`, which no engine is sent. For llama.cpp the gate then keeps the strings, finds them itself, and hangs up. Tried first: llama.cpp's `verbose`, which adds `stopping_word`. The build that the tests use ignores it in a request. Chat is left to the engine, since its clients may stop at markup that never reaches the gate as text.

**Test.** `TestAStopStringIsFoundAndNamedForLlamaCpp`, and `TestTranslationOnLlamaCpp` on the real engine.

**Cost.** The engine makes a few tokens more, and each such answer uses up a connection. On llama.cpp, a stop sequence inside a tool call's arguments no longer ends the answer. Every request to an engine is searched once for the field's name.
