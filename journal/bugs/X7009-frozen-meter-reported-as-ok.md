# A frozen meter's value went to the grid as `OK`

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** `DEMAND` was 24.4 kW and `OK`, for a true 44.3, while status said `frozen`.

**Cause.** A window with one long run of equal values passed for a slow meter, which overruled the leader's verdicts.

**Fix.** It takes two long runs to overrule the leader.

**Test.** `TestOneLongRunDoesNotMakeAFrozenMeterSlow`.

**Cost.** None.
