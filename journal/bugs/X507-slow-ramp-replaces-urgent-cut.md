# A deeper cut on a slow ramp, given for now, replaced an urgent one

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** After 20 s, 40% of an acknowledged cut was there, and status said `shedding`.
- **Cause:** Only a scheduled ramp left in force the commands that it had yet to reach.
- **Fix:** Every limited ramp does, unless it names the other.
- **Test:** `TestASlowRampGivenForNowLeavesAnUrgentCutInForce`.
- **Cost:** The earlier command then stays `active`, and must be released by itself.
