# X8108: a stop at a parser's tag in plain text is not named (open)

- **Found by:** a reading of [X3204](X3204-tool-tag-not-named.md)'s fix, and then on real llama.cpp.
- **How it showed:** In Messages, the text ended rightly at `</tool_call>` or `</think>`, but with `end_turn` and no `stop_sequence`.
- **Cause:** The engine keeps a stop string that its parser may hide from the gate, and does not say that it has met one.
- **Tried:** Build 9222 ignores a request's `verbose`, which would give `stopping_word`. The count is no help, since such a tag and the end of a turn are one token each.
- **Tried next:** The commit "Try to name a stop at a parser's tag by its first character" gave the engine the tag without its `<`, so that the bracket would come as text. It was reverted.
  On build 9222 it named neither of two stops, since the parser keeps that bracket back. It also spoilt both controls: `x/think>` ended a text, and a call that was cut gained a `<`.
- **Not built:** The gate could find the tag in text, and infer a hidden one from what follows it. It would then miss the end of empty thinking, and give text past the stop, which is worse than a missing name. Ending at a second call would likewise lose one where a template puts all calls in one tag.
- **Test:** `TestATagThatIsLeftToTheEngineIsNamedInPlainText` is expected to fail.
