# A failover just before `{` lost the rest of the answer

**Found by** the request-path check, on a mock.

**How it showed.** With tools on offer and vLLM's `llama3_json` parser, `The ratio is $\frac{a}{b}$...` reached the client as `The ratio is $\frac`, with `stop` and `[DONE]`.
By that parser's source, prose that goes on with `{"name": ...}` would become a tool call.

**Cause.** The gate assumed that parsers read a continuation as they would the whole output. Some go by the first character.

**Fix.** A continuation must open with text. If it opens with a call, or ends with tokens that gave nothing, it is made again from a word earlier, and the model must write that word again.
The word's tokens are counted once, and the gate applies the cap, since it cannot know their number beforehand.

| Option | |
|---|---|
| Always go on from a word earlier | A model that samples often writes another word, so every failover would be at risk |
| Run again with `tool_choice: none` | A real call would come as text, and SGLang changes the prompt |
| Only an error | Loses every answer whose engine fails inside a call that follows text |
| **A word earlier, only when in doubt** | Chosen |

After three other words the plain continuation is tried once more, and a call of a tool on offer is believed. So one case is left: the next characters of the prose are a call of an offered tool, and the model will not repeat its last word.

**Test.** `TestAContinuationThatOpensWithNoTextGoesOnFromAWordEarlier`, `TestAModelThatNeverWritesTheSameWordAgain`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets` on "Llama 3 on vLLM".

**Cost.** A failover inside a call that follows text takes one to four more short requests to the same engine, whose cache has the prompt. Swallowed text is made twice.
