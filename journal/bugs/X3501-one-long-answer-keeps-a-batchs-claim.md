# X3501: one long answer kept a finished batch's places idle

**Found by** the check of [X3303's fix](X3303-batch-keeps-places-idle.md).

**How it showed.** A normal client got 429 for about 50 s, with 14 of 128 places idle.

**Cause.** Any one request of the batch counted as evidence for its whole claim.

**Fix.** The claim ends once half of the requests that it was reckoned from have ended.

**Test.** `TestPlacesThatWereKeptForABatchComeFreeWhenItEnds`.

**Cost.** None was seen: the tests of waves still allow the high key no refusal.
