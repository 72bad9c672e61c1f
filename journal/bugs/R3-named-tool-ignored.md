# A named `tool_choice` was ignored on llama.cpp

**Found by** the client check, on real llama.cpp.

**How it showed.** Asked for `write`, the model called `read`, and the client got that with a 200.

**Cause.** llama.cpp reads `tool_choice` only as a word, and takes an object for `auto`. Nothing checked the answer.

**Fix.** llama.cpp is offered only the tools that the choice names, with the word for its mode. On any engine, a call of another tool fails the run. A choice that names no tool of the request gets a 400.

**Test.** `TestOnlyAChosenToolIsCalled`.

**Cost.** On llama.cpp such a request has a shorter list of tools than its conversation's other turns, so its prompt is read again.
