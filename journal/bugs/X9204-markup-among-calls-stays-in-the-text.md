# X9204: markup from among spoilt calls stayed in the text

- **Found by:** a check of clients, on real vLLM 0.10.2.
- **How it showed:** With `n: 2` under `qwen3_coder`, the second choice's text had `</tool_call>` in it. With a stop string under `hermes`, the text gained `l_c` from a second call's tag.
- **Cause:** A reread took the place of the stream's calls, but not of the text that the parser had sent after the first of them.
- **Fix:** With several choices, that text is void with the calls if it has a call's tag. Under a stop string, a piece of a tag between two calls is dropped.
  A first fix voided all such text, and so lost a model's remarks between and after its calls, which no reread gives again.
- **Test:** `TestTextAmongCallsIsDroppedOnlyIfItIsTheirMarkup`, seen to fail without the fix. The check's seven answers are now right.
- **Cost:** With several choices, a remark that quotes a call's tag is lost if the call before it is replaced.
