# A cut that kept a ceiling's baseline counted other load

**Found by** a check of the operator's tools, on simulated accelerators.

**How it showed.** Other load went off in a cut. A ceiling kept that cut's baseline and was slack for a while, and a new cut kept it in turn. An idle site said `holding` with 7.5 kW of 3, and every interval was met.

**Cause.** While nothing is held back, a basis's floor follows the present one, since a ceiling counts other load from when it binds. The new cut got that floor with the old baseline.

**Fix.** A basis records how far its floor has followed, and a command that keeps its baseline gets the floor as it was frozen.

**Test.** `TestACutThatKeepsASlackCeilingsBaselineClaimsOnlyWhatWasCut`, which gives 30 kW for a true 0 without the fix.

**Cost.** None. A floor that had already moved under a leader of 0.6.0 is not put back.
