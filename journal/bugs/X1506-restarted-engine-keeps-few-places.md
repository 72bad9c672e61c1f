# A llama.cpp that once ran out of KV memory kept its few places after a restart

- **Found by:** the check of the fixes to answers.
- **How it showed:** Restarted with 16 times the memory, an idle engine had 6 or 7 of 8 requests refused. It now serves all 8.
- **Cause:** Nothing lifted the limit that a full KV memory sets.
- **Fix:** A failed probe or another context length lifts it.
- **Test:** `TestAnEngineThatRanOutOfMemoryGetsItsPlacesBackAfterARestart`.
- **Cost:** An engine that fails a probe and has no more memory may fill again, and its answers then move.
