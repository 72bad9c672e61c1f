# A failover just before `{` lost the rest of the answer

**Found by** the request-path check, on a mock.

**How it showed.** With tools on offer and vLLM's `llama3_json` parser, `The ratio is $\frac{a}{b}$...` reached the client as `The ratio is $\frac`, with `stop` and `[DONE]`.
By that parser's source, prose that goes on with `{"name": ...}` would become a tool call.

**Cause.** The gate assumed that parsers read a continuation as they would the whole output. Some go by the first character.

**Fix.** With tools on offer, the answer goes on from a word earlier, and the model must write that word again. The word's tokens are counted once, and the gate applies the cap, since it cannot know their number beforehand.
An engine that has been seen to find a call after text is spared this. On any engine, a continuation that opens with an unknown tool, or whose tokens give nothing, is made again in that way.

| Option | |
|---|---|
| Run again with `tool_choice: none` | A real call would come as text, and SGLang changes the prompt |
| Only an error | Loses every answer whose engine fails inside a call that follows text |
| A word earlier, only after a continuation has opened with a call | Built first. A call that the engine withholds was then made twice: a drill on real processes, with simulated accelerators, had 4 of its 13 moved answers doubled |
| Always a word earlier | A model that samples often writes another word, and most parsers do not need it |
| **A word earlier, until the engine has shown that it finds calls anywhere** | Chosen |

After three other words the answer goes on from its end. [A call that opens it then](R1-quoted-call-believed.md) is believed only after a trial of the parser.

**Test.** `TestAContinuationThatOpensWithNoTextGoesOnFromAWordEarlier`, `TestAModelThatNeverWritesTheSameWordAgain`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets` on "Llama 3 on vLLM".

**Cost.** On such an engine, a failover with tools takes up to three more requests of a word each, whose prompt is in the cache. If that engine sends several tokens in a chunk, `usage` may be a token or two out.
