# WA2: one answer mixes two fine-tunes, or two versions of an adapter

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** 27 to 44 of 800 tokens came from one llama.cpp file and the rest from another. On vLLM, 14 to 20 of 300 words came from `sql-v1` and the rest from `sql-v2`.
- **Cause:** llama.cpp's revision was a digest of sizes, which all fine-tunes of a model share. No revision covered an adapter or a chat template.
- **Fix:** The default revision also covers llama.cpp's file, template and own adapters, and what vLLM's template makes of three fixed chats. An answer is bound to `Instance.RevisionFor(adapter)`, which adds the adapter's path. Moves, workers and guests all compare that. See [one identity](../one-identity-for-an-answer.md).
- **Test:** `TestARevisionTellsApartWhatTheEngineShows`, `TestAnAnswerMovesOnlyWithinOneVersionOfItsAdapter`.
- **Cost:** Default revisions get a new last part. An answer moves from a gate of 0.6.0 to a new one, but not back, and sites with default revisions share work only once both are upgraded. Each new connection to llama.cpp also reads `/props`.
