# A ceiling that was kept was settled as short

**Found by** the check of the grid, meters and settlement.

**How it showed.** With a ceiling of 6 kW, a baseline of 5.1 and the utility's reading of 5.3, an interval that the hold partly covered was `short`.

**Cause.** The target was scaled to the part of the interval that was held. A ceiling above the baseline has a negative target, which scaling makes stricter.

**Fix.** An interval never needs more than the ceiling itself asks.

**Test.** `TestACeilingAboveTheBaselineIsMetInPartOfAnInterval`.

**Cost.** None.
