# X9204: markup from among spoilt calls stayed in the text

- **Found by:** a check of clients, on real vLLM 0.10.2.
- **How it showed:** With `n: 2` under `qwen3_coder`, the second choice's text had `</tool_call>` in it. With a stop string under `hermes`, the text gained `l_c` from a second call's tag.
- **Cause:** A reread took the place of the stream's calls, but not of the text that the parser had sent after the first of them.
- **Fix:** That text is void with the calls. If the calls stand, only a piece of a call's tag between two of them is dropped, and only under a stop string.
- **Test:** `TestTextAmongCallsGoesWithThemOrIfItIsAPieceOfTheirTag`, seen to fail without the fix. The check's seven answers are now right.
- **Cost:** A remark after a call that is replaced is lost if the unstreamed parser drops it.
