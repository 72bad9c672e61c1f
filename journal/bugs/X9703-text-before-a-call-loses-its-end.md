# X9703: beside a stop string, the text before a call lost its end (partly open)

- **Found by:** a check of clients, on real vLLM 0.10.2 with `qwen3_coder`. 0.6.0 gives the same results.
- **How it showed:** With no fault and `stop: ["Observation:"]`, met or not, a stream with one call lost the last 11 characters before it. `I will now go and look it up for you.\n` came as `I will now go and look it u`.
  A wider comparison found more with that cause. A call with no text before it came as text, with `stop`. A long string lost calls, or made vLLM fail. `deepseek_v31` gave closing tags as text, and every reasoning parser put `</think>` and some reasoning in the text.
- **Cause:** The engine keeps back one character fewer than the longest stop string has, but gives its parsers the tokens at once.
- **Fix:** It keeps nothing back with `include_stop_str_in_output`. A stream that may choose to call a tool is now sent with that, and `StopTrimmer` takes the string out. Events that may hold a part of it wait whole, so each keeps its tokens.
  That field also shows the token that ends the turn, if a parser has switched special tokens on, as `mistral` does. The trimmer knows that token by its id.
- **Measured:** About 1,900 requests on real vLLM, before and after, with seven sets of parsers: greedy and sampled, met and unmet strings, `n: 2`, logprobs, Messages and moves. A part was run again with merged steps and a prefill worker.

  | Wrong of 109, with a call or text beside a stop string | Before | After |
  |---|---|---|
  | `qwen3_coder` | 83 | 0 |
  | the same with `qwen3` | 85 | 0 |
  | `hermes` with `qwen3` or `deepseek_r1`, not counting reasoning in the text | 10 | 0 |
  | `deepseek_v31`, of 70 | 58 | 0 |
  | `mistral`, of 70 | 0 | 0 |

  Usage was the same in all, and engines were asked to generate 15% less often. The first version made three things worse:
  - A cut call kept the stop string, since parsers close its JSON after that. The trimmer now looks inside the last text.
  - With `stop: ["</function>"]`, `qwen3_coder` gives arguments in the last step, and vLLM fails with `list index out of range`. Such strings are left to the engine.
  - With merged steps, the stream met [X10400](X10400-text-in-a-merged-step-is-lost.md), which the lag had mostly hidden.
- **Not built:** Asking again for each call, or reading the lost text from the stream's ids. Neither would find a call that came as text.
- **Cost:** A call's logprobs are now those of a stream with no stop string, which can be fewer. A sampled answer with reasoning that began on 0.6.0 and moves here goes on with a second closing tag in its prompt, by reading.
- **Open:** The text still lags beside `stop_token_ids` that are no tags, with a string that has or may end inside a tag ([X10410](X10410-stop-string-matches-the-end-of-turn.md), [X10411](X10411-stop-string-ends-in-an-inner-tag.md)), with over 2 KB of strings, and if the gate found no tags in the vocabulary.
- **Test:** `TestAStopStringChangesNoTextBeforeItWhereACallMayCome`, `TestOnlyTheStopStringIsTakenOutOfAStream`, and on real vLLM `TestAStopStringThatIsNotMetChangesNoAnswerWithCalls`. `TestTextThatAStopStringHeldBackComesBeforeItsCall` has the open part, and is expected to fail.
  `TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly` had required the lag's faults. It now requires the engine's answer without the lag.
