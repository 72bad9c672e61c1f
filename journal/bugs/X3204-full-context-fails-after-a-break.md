# A break after the last token that fits the context gave an error

- **Found by:** the check of the request path, on real llama.cpp.
- **How it showed:** The client had all the text, and got `context_length_exceeded` in place of `length`.
- **Cause:** Only the finish was lost, but the next engine was asked to continue, and had no room.
- **Fix:** An answer whose counts equal its engine's context ends for its length, at the gate that saw the break or at the next. One that is past a context still moves, since it came from a longer one.
- **Test:** `TestAnAnswerThatBreaksAsItFillsTheContextEndsForItsLength`.
- **Cost:** On an engine that shifts its context, a break at just that token ends the answer there, with `length`.
