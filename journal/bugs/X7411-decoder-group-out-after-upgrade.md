# X7411: a decoder that picks its own ranks stays out after its gate is upgraded

- **Found by** the check of LK1's fix, on vLLM 0.10.2 with two ranks.
- **How it showed.** One client had left during its prompt. The gate then started with a new directory, and the decoder served nobody until it restarted.
- **Cause.** With no record, each rank must fetch from each worker, and this engine cannot be told which rank is to fetch.
- **Open.** Status says to restart the engine.
- **Test.** `TestADecoderThatPicksItsOwnRanksServesOnWithANewDirectory`.
