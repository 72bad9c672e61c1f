# A higher priority's batch keeps places idle after it has ended (open)

- **Found by:** the check of the last round's final fixes. Figures are from simulated accelerators.
- **How it showed:** A normal key ramped to 114 long answers on 128 places. A high key sent 6 requests in 1 s, and then a tiny one every 4 s. One normal client was refused for 30 s, 29 to 41 times, also while 15 places stood idle. It needs a narrow band of timing and load, and came with [foreseen claims](X2902-one-request-claims-a-pool.md).
- **Cause:** In `core/admit/ranks.go`, `foreseen` falls only when a lower priority's answer ends, and any request of the higher one keeps it from lapsing.
- **Not fixed:** No fix was tried after this find, since a change to admission needs every seeded drill to be run again. A claim that falls with its estimate had been tried before, and gave the high key 29 to 59 refusals in a wave. Without foreseen claims [that key is refused in waves](T5-high-priority-refused-in-waves.md), which is worse.
- **To try:** End the foreseen claim once the requests that it was reckoned from have all ended.
- **Test:** `TestPlacesThatWereKeptForABatchComeFreeWhenItEnds`, expected to fail.
