# X9701: an answer whose prefill opens `<think>` does not move whole (open)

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
  It turned the failure into a text with a `</think>` that the unbroken answer lacks, gave the greedy answer that tag too, and left the short answers as they were. So it was not put back, and no other fix was built.
- **What a fix needs:** The gate must know whether its engine has such a parser, since one with none keeps the tag in its text. The mark must also hold the place of a swallowed closing tag, for which vLLM 0.10.2 sends no chunk.
- **Test:** `TestAnAnswerWhosePrefillOpensThinkingMovesWhole` is expected to fail. It has the first row.
