# A cut that was due just after a release was short, with no warning

**Found by** a record of a site under faults, on real processes. All figures are from simulated accelerators.

**How it showed.** A cut of 7.8 kW was scheduled in another's release of 3 s, to start 12 s later. Its baseline was 118.9 kW, where the site drew 131, and it was short throughout.

**Cause.** The warning went by the baseline that a cut keeps during a release. But this one began 4 s after the release, so its own window was mostly of the hold.

**Fix.** In a release's last 2 s, a scheduled cut begins at once if it would not be firm from the baseline that it would get later. It then keeps the earlier baseline, like any cut that begins ahead in a release.

**Test.** `TestACutThatNeedsTheBaselineOfAReleaseBeginsBeforeThatEnds`, which fails without the fix.

**Cost.** Such a cut begins up to a baseline's window sooner. One that is given after the release still gets the low baseline, and its warning goes by that.
