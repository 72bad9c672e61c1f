# WA4: Messages on llama.cpp returns the client's prefill

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** The prefill `{` and the reply made `{{a:1}`.
- **Cause:** llama.cpp repeats a continued message in a reply, but not in a stream. Only streams were probed.
- **Fix:** The probe asks for a reply too. The gate then gives the length of the echo in `ebbgate_prefill_bytes`, and the other APIs leave that much out. Chat keeps the engine's own content. A mark in the translated request would have changed its digest, which routers of two releases must agree on.
- **Test:** `TestMessagesLeavesOutThePrefillThatLlamaCppRepeatsInAReply`, on real llama.cpp.
- **Cost:** Up to three more requests for one token as llama.cpp comes up.
