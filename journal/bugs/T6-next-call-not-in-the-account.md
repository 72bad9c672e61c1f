# An answer's next call was not in the account, after a slow list of models

- **Found by:** reading the code.
- **How it showed:** A moved answer with two choices ended its first call before the engine had listed its model. The gate then reported no request while the second choice was made, and would have let it pause for 10 minutes.
- **Cause:** The end of a call was taken for the end of the answer, and "nothing more will come" was never unset.
- **Fix:** Room is given back early only by a call that no other can follow. Each next call is watched as the first was, and its reading of the prompt is not taken for a stall.
- **Test:** `TestAnAnswersNextCallIsInTheAccountAfterASlowList`, and `TestAnAnswersNextCallIsWatchedLikeItsFirst`.
- **Cost:** A moved answer that has ended holds its room until the list comes.
