# X10002: a new completion began as a repeat (fixed)

- **Found by:** a check of clients, on real vLLM and llama.cpp.
- **How it showed:** With no fault, a streamed completion of several prompts failed if it had a seed, a penalty, or an unknown field at temperature 0. vLLM said "n must be at least 1, got 0". 0.6.0 answered it.
  One prompt with `n` over 1 ran as two calls in a row.
- **Cause:** The fix of moves (WA) made such requests be written afresh, and a new answer takes that path too. There, only chat knew that an answer with no text needs no repeat. A repeat has one choice, which was then divided among the prompts.
- **Fix:** An answer with no text begins with the client's own request, on every endpoint. The case passes on real vLLM.
- **Test:** `TestANewCompletionTakesOneCallWhateverAMoveWouldLose`, whose twelve cases all failed without the fix.
- **Cost:** none.
