# WA7: usage is too high after a move or counts one choice, and a cap starts again

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** 9 to 11 of 12 moved answers of emoji were overcharged, and got some ids twice. With `--predict 600`, a moved answer had over 800 tokens. Four choices of 20 tokens were counted as 20.
- **Cause:** A chunk of several steps can end in a character's first tokens, which were counted as sent. Only vLLM was asked for its own cap. llama.cpp's reply counts its first choice.
- **Fix:** On vLLM, up to three last tokens of such a chunk are in doubt until the next engine's count settles them, and their details are not sent again. llama.cpp's cap is read from a run of two tokens at `/completion`, since `/props` gives -1 whatever the flag. A request's own cap replaces it there, even a higher one. A reply's count is at least its logprobs'.
- **Test:** `TestACharacterThatAMoveSplitsIsCountedAndDescribedOnce`, `TestAMoveKeepsEveryFieldOfLlamaCpp`, `TestAReplysUsageCoversEveryChoiceThatHasLogprobs`.
- **Cost:** Where no count settles the doubt, `usage` is up to three tokens short.
