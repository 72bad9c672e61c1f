# X3704: a batch of long answers kept places idle after it had stopped asking (open)

**Found by** the third check of clients and connectors. Figures are from simulated accelerators.

**How it showed.** As [X3303](X3303-batch-keeps-places-idle.md), with 4 of the high key's 6 requests long. Two normal clients got 429 for 30 s, 57 times, beside 12 idle places of 128.

**Cause.** A foreseen claim ended only when half of its evidence had, however long ago the rate had stopped.

**Tried, and undone.** The claim also ended once its rate should have taken 8 places or more, and had taken a fifth of them at most. This case then had 2 to 4 refusals.
But a high key that [asks in spurts](X4501-paused-priority-loses-its-places.md) lost its places, which is worse. While a batch runs, its trickle cannot be told from the pause between two spurts.

**Test.** `TestPlacesThatWereKeptForALongBatchComeFreeWhenItStopsAsking` is expected to fail: the instance takes 46 requests, and 61 with no priorities.
