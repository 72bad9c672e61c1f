# X3704: a batch of long answers kept places idle after it had stopped asking

**Found by** the third check of clients and connectors. Figures are from simulated accelerators.

**How it showed.** As [X3303](X3303-batch-keeps-places-idle.md), with 4 of the high key's 6 requests long. Two normal clients got 429 for 30 s, 57 times, beside 12 idle places of 128.

**Cause.** A foreseen claim ended only when half of its evidence had, however long ago the rate had stopped.

**Fix.** It also ends once that rate should have taken 8 places or more, and has taken a fifth of them at most. The same case then had 2 to 4 refusals in three runs, all while the batch ran.

**Test.** `TestPlacesThatWereKeptForABatchComeFreeWhenItEnds`: the instance takes 58 requests, for 46 before and 61 with no priorities.

**Cost.** A priority that pauses for a few seconds in a wave loses its claim until its rate shows again. The tests of waves still allow the high key no refusal.
