# A ceiling from a quiet hour ignored its limit on the ramp up

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** At its release power rose 8.6 kW in 28 s, where 0.6 was allowed.
- **Cause:** The release was sized from the frozen baseline, which was under the ceiling. Any command under which traffic had grown came back too fast.
- **Fix:** The entry that ends a command carries the forecast of uncut power, and the release is long enough to climb to that. The schedule that nodes follow with no controller is made from the same forecast.
- **Test:** `TestPowerComesBackAtItsLimitThoughTrafficHasGrown`, `TestNodesAloneLetPowerRiseFromACeilingThatTrafficHadReached`, `TestNodesAloneKeepTheRampUpOfACeilingFromAQuietHour`.
- **Cost:** One more forecast in each plan while the site is held back. With no controller the release is sized for the last traffic seen.
