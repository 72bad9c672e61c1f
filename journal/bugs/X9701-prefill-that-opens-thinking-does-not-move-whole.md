# X9701: an answer whose prefill opens `<think>` did not move whole

- **Found by:** a check of moves, on real vLLM 0.10.2 with the `qwen3` reasoning parser. 0.6.0 gives the same results.
- **How it showed:** One run each of a stream that broke before or after the model's `</think>`. The first two rows were the same with tools.

  | Prefill | Draw | Broken before the tag | Broken after it |
  |---|---|---|---|
  | `<think>\nWe go` | sampled | `answer_failed` | cut short, with `stop` |
  | `<think>\nWe go` | greedy | right | right |
  | `<think>\n` | sampled | the text gains `</think>` | cut short, with `stop` |
  | `<think>\n` | greedy | the text gains `</think>` | right |

  The check's model stops after any prompt that is not its own. A real one would go on as if it were still thinking.
- **Cause:** That parser looks for the opening tag only in the output. So it gives the thinking as text, and still swallows the closing tag.
  The gate has seen no reasoning, so `written` puts no tag back. If the tag comes after the move, `checkRaw` cannot tell whether a parser would have dropped it. It has the answer written afresh, or passes the tag on if the prompt ends at the opening one.
- **Tried:** The first fix of [X9206](X9206-call-after-a-prefill-is-lost.md), in 2ffb29ca, counted an opening tag anywhere in a prefill's prompt. Measured on these cases, it was no cure.
  It turned the failure into a text with a `</think>` that the unbroken answer lacks, gave the greedy answer that tag too, and left the short answers as they were. So it was not put back.
- **Fix:** Such an answer goes on as a chat request, so the engine's own parsers decide what becomes of the tag. Once the stream's count shows a swallowed token, the rest is held back, so a move always goes on from before the tag.
  On real vLLM with `qwen3`, 32 of 72 answers were wrong or failed, and now none is. With `deepseek_r1` or no parser, all were right and still are. Those have tools, a stop string or neither, and a second run added `n: 2` and a presence penalty.
- **Not chosen:** Holding back the whole answer, which would also stop it from streaming on an engine with no parser.
- **Cost:** With that parser, the text after such thinking comes only once it is whole. With `stream_unsafe`, a sampled answer that breaks there ends in an error.
- **Test:** `TestAnAnswerWhosePrefillOpensThinkingMovesWhole` and `TestAnAnswerWhosePrefillOpensThinkingIsTheSameAfterEachBreak`.
