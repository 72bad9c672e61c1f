# X7411: a decoder that picks its own ranks stays out after its gate is upgraded

- **Found by** the check of LK1's fix, on vLLM 0.10.2 with two ranks.
- **How it showed.** One client had left during its prompt. The gate then started with a new directory, and the decoder served nobody until it restarted.
- **Cause.** With no record, each rank must fetch from each worker, and this engine cannot be told which rank is to fetch.
- **Fix.** The gate sends two fetches for each rank at once, which vLLM spreads, until each rank's count of finished requests has risen. A round counts only if all its fetches have ended, and the counts have risen by exactly that many.
  As for any decoder with no record, this rests on order and time.
- **Test.** `TestADecoderWithNoRecordThatPicksItsOwnRanksReturnsOnceEachHasFetched` was seen to fail without the fix.
- **Cost.** At least four fetches of one block for each pair of a decoder's and a worker's ranks. An engine with no such counts stays out, and status says to restart it.
