# X10008: a report gave a time to 90% for a site that cut nothing (fixed)

- **Found by:** the check of [X10004](X10004-later-row-of-a-baseline-file-is-trusted.md)'s fix.
- **How it showed:** An idle simulated site's baseline file was true but for a last row of 1.9 times its power. The report said that 90% was reached in 0.2 s, beside three intervals with no cut. 0.6.0 does the same.
- **Cause:** Every sample was compared with the file's mean over the hold.
- **Fix:** Each sample is compared with its own row. The case now gives 30 s, when the high row begins. That row is within the limit for `disputed`, so it counts as the contract's, and its interval is `met`.
- **Test:** `TestTheTimeTo90IsByEachRowsOwnBaseline`, seen to fail without the fix.
- **Cost:** none.
