# X3704: a batch of long answers kept places idle after it had stopped asking (open)

**Found by** the third check of clients and connectors. Figures are from simulated accelerators.

**How it showed.** As [X3303](X3303-batch-keeps-places-idle.md), with 4 of the high key's 6 requests long. Two normal clients got 429 for 30 s, 57 times, beside 12 idle places of 128.

**Cause.** A foreseen claim ended only when half of its evidence had, however long ago the rate had stopped.

**Tried, and undone.** The claim also ended once its rate should have taken 8 places or more, and had taken a fifth of them at most. This case then had 2 to 4 refusals.
But a high key that [asks in spurts](X4501-paused-priority-loses-its-places.md) lost its places, which is worse. While a batch runs, its trickle cannot be told from the pause between two spurts.

**Also tried.** A foreseen claim faded with time (`fade`, in the commit "Try small changes for the open bugs of admission and the planner").
Fading over 10 s passes this bug's test. But the high key then has 23 to 150 refusals in five drills of waves that now have none. Over 30 s, the instance takes only 45 requests.
In spurts, on five seeds from 91000, the high key has 844 and 850 refusals in place of 816, and the pool completes as many. The higher priority ranks first, so neither was kept.

**Test.** `TestPlacesThatWereKeptForALongBatchComeFreeWhenItStopsAsking` is expected to fail: the instance takes 46 requests, and 61 with no priorities.
