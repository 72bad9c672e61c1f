# X804: Messages on llama.cpp ran past a stop sequence at a tag

**Found by** the check of the fixes to dialects and memory.

**How it showed.** On real llama.cpp, a client that stopped at `<tool_call>` got a call to run, and one that stopped at `</think>` got the answer too.

**Cause.** The fix of R9 took all stop strings from the engine, so that the gate could name the one that was met. But the engine's parser removes these tags before the gate sees the text.

**Fix.** The engine keeps the strings that look like a tag around reasoning or a call: a bracket with a word such as think, tool or function, or a special token's bars.
Leaving it every tag was rejected, since `</answer>` and the like are common stop sequences, and would lose their names again.

Those were then reported as `end_turn`. llama.cpp's events are the same for a stop string and for the model's own end, also with `logprobs` or `verbose`, and `/slots` does not tell. So they are named by their place:

- A tag that the engine's template (`/props`) lacks, such as `</response>`, comes as text, and the gate finds it.
- A tag that opens a call is taken from the engine, and is met when a call begins.
- A tag of thinking stays with the engine, and is met if the answer stops before any text.

**Test.** `TestLlamaCppKeepsTheStopStringsThatItsParserWouldHide`, `TestAStopStringInMarkupIsNamed`, `TestAStopStringThatTheEngineWouldHideIsNamedByItsPlace`, and on the real engine `TestLlamaCppsStopAtTheEndOfThinkingIsNamed` and `TestTranslationOnLlamaCpp`.

**Cost.** One more request, for a stop sequence that looks like markup. A model that ends its turn inside its thinking is said to have met the tag.
Markup with none of those words, such as `</plan>`, was still run past, so the engine now keeps any word at a bracket that its template has. The gate cannot name such a stop.
A tag after a whole call, such as `</tool_call>`, stops the answer, which is `tool_use` as on every engine.
