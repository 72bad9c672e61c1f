# A higher priority's batch kept places idle after it had ended

- **Found by:** the check of the fix of X2902. Figures are from simulated accelerators.
- **How it showed:** A normal key ramped to 114 long answers on 128 places. A high key sent 6 requests in 1 s, and then a tiny one every 4 s. One normal client was refused for 30 s, 29 to 41 times, also while 15 places stood idle. It needs a narrow band of timing and load, and came with [foreseen claims](X2902-one-request-claims-a-pool.md).
- **Cause:** In `core/admit/ranks.go`, `foreseen` fell only when a lower priority's answer ended, and any request of the higher one kept it from lapsing.
- **Fix:** The foreseen claim ends once half of the requests that it was reckoned from have ended. At first it waited for all, and the check of that fix kept 14 places idle with one long answer (X3501). A claim that falls with its estimate had been tried before, and gave the high key 29 to 59 refusals in a wave.
- **Test:** `TestPlacesThatWereKeptForABatchComeFreeWhenItEnds`. The tests of waves still allow the high key no refusal.
- **Cost:** While the batch runs it cannot be told from a stream, so places are kept for it. In one run the normal client was refused 12 times then, and never afterwards.
