# X804: Messages on llama.cpp ran past a stop sequence at a tag

**Found by** the check of the fixes to dialects and memory.

**How it showed.** On real llama.cpp, a client that stopped at `<tool_call>` got a call to run, and one that stopped at `</think>` got the answer too.

**Cause.** The fix of R9 took all stop strings from the engine, so that the gate could name the one that was met. But the engine's parser removes these tags before the gate sees the text.

**Fix.** The engine keeps the strings that look like a tag around reasoning or a call: a bracket with a word such as think, tool or function, or a special token's bars.
Leaving it every tag was rejected, since `</answer>` and the like are common stop sequences, and would lose their names again.

**Test.** `TestLlamaCppKeepsTheStopStringsThatItsParserWouldHide`.

**Cost.** A model whose markup has none of those words would still run past it.
Still open: a stop that the engine keeps is reported as `end_turn`, as in 0.4.0. `TestAStopStringInMarkupIsNamed` is expected to fail.
