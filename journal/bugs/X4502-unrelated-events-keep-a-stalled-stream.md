# X4502: unrelated events made a stalled stream wait 11.5 s

- **Found by:** the second check of the fixes to engines, on mock engines.
- **How it showed:** On a vLLM with two other streams, a client left before the first token of a short prompt, or another stream had paused 3 s earlier. A stalled stream then waited 11.5 s. It now waits 2.1.
- **Cause:** [The wider rule for stalls](T6-silences-on-an-engine.md) had replaced the one for an exact count, and took either event for a lasting explanation.
- **Fix:** An exact count again proves a stall after 40 steps, however many streams or later prompts there are. A dropped prompt explains a silence only for its own time, and only if it came before that silence was overdue. Bursts explain one only where tokens are not counted.
- **Test:** `TestUnrelatedEventsDoNotKeepAStalledStream`, `TestAnExactCountShowsAStallBesideManyStreamsAndALaterPrompt`.
- **Cost:** A stream that stalls just as an image's client leaves still waits 11 s (`TestAStalledStreamLeavesInTimeAfterAnImagesClientHasLeft`). It looks like [a healthy one on that image's rank](X4001-prompt-on-a-rank-moves-a-healthy-stream.md), which the first rule cut.
