# X8106: beam search shared cached prompts between keys

- **Found by:** a check of clients and tool calls, on real vLLM 0.10.2.
- **How it showed:** With `use_beam_search`, one key's prompt hit over 600 cached tokens of another's, which its time could show.
- **Cause:** vLLM runs the steps of a beam search with no `cache_salt`.
- **Fix:** The field gets a 400 unless it is false.
- **Test:** `TestNoBeamSearchReachesAnEngine`, seen to fail without the fix.
- **Cost:** No client can use beam search.
