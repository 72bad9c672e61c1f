# X4505: with a long stop string, a swallowed continuation paused for over 3 s (partly open)

- **Found by:** the second check of the fixes to engines, on mock engines.
- **How it showed:** A tool parser swallowed a moved answer's text. The pause was 1.1 s with no stop string, 3.1 s with one of 40 bytes, and 3.9 s with 55.
- **Cause:** [The wait for the next event](X4004-slow-step-makes-an-answer-think-again.md) grew by a token's time for each byte of the stop string, whatever the engine.
- **Fix:** It goes by what the engine may hold back unseen. That is nothing once the call has counted tokens in two empty events, as vLLM's does under Llama 3's parser. An engine that holds back only a match gets 16 tokens at most.
  With 55 bytes, on real nodes and mock engines, the pause fell from 3.75 to 2.3 s on the first kind, and from 4.0 to 2.0 s on the second. A sound continuation's stayed at 0.6 and 0.1 s.
- **Not taken:** Going by the proof that an engine holds text back. That proof offers no tools, and a tool parser may send no event for an empty step.
- **Test:** `TestASilentContinuationWaitsOnlyForWhatItsEngineMayHoldBackUnseen`.
- **Cost:** A sound continuation that matches a stop string's start for about 2 s is given up, and goes on from a word earlier.
- **Open:** An engine that holds back all text, under a parser that is silent meanwhile and then swallows it, looks the same as a sound one. A sound call may then take 55 tokens to show any text, and so would any call that replaced it, so a shorter wait gains nothing.
  We fed all 21 streaming parsers of vLLM 0.10.2 empty steps, and text that opens like a call. The seven that swallow such text send an event for each empty step. Of the five that are silent, four swallowed nothing, and `phi4_mini_json` streams nothing at all.
  `TestASwallowedContinuationWithALongStopStringIsLeftInTime` is expected to fail.
