# Idle canaries could leave a site with no status for good

**Found by** a failure of `TestACanaryGetsItsWeight` in CI. Its first steps then failed in 33 of 117 runs.

**How it showed.** After a canary's weight was set on an idle site, status gave a 500, since `readiness_kw` was not a number.

**Cause.** The variance of the draws of instances that are set aside came from their sum of squares. For equal draws, rounding could make it negative, and its root spoilt every forecast. An average then kept that value. 0.6.0 has the same code.

**Fix.** The variance is at least 0.

**Test.** `TestInstancesThatAreSetAsideAndDrawTheSameSpoilNoForecast`.

**Cost.** None.
