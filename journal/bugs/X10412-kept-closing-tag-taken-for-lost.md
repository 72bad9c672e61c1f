# X10412: beside a stop string, a `</think>` that no parser drops was taken for lost

- **Found by:** a check of the fix of [X9701](X9701-prefill-that-opens-thinking-does-not-move-whole.md), which caused it, on real vLLM 0.10.2 with no reasoning parser. No release had it.
- **How it showed:** With a prefill that opens `<think>`, a stop string and no tools, all text after the closing tag came at the end. With `stream_unsafe`, a sampled answer that broke there ended in `answer_failed`.
- **Cause:** The text lags, so the tag's id came in a step without the tag's text. The gate took that for a swallowed tag.
- **Fix:** Where the text lags, such a step counts as swallowed only if it has no `content` at all.
- **Test:** `TestBesideAStopStringOnlyASwallowedClosingTagHoldsTextBack`.
