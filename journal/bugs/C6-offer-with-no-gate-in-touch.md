# A cut was on offer while no gate could be reached

**Found by** a reading of the grid's reports, after status had offered 0.8 kW in an outage.

**How it showed.** With no gate reporting, `available_kw` stayed above zero, and went to the utility as `LOAD_SHED_DELTA_AVAILABLE`.

**Cause.** A leader that hears nobody plans from the last reports, since its plans may still get out. The offer came from the same forecast.
The same was true if gates reported but got no plans. And restored controllers, whose status offered nothing, still gave the offer in their metrics.

**Fix.** Status, the metrics and the grid's reports share one rule: nothing is on offer unless some gates report, and most of those have had a plan in the last 2 s. Nor is a preview firm then.
The forecast itself is kept, so that a scheduled command still begins in time, and is not called out of reach because of a brief outage.

**Tests.** `TestNoCutIsFirmWhileGatesAreOutOfTouch` and `TestNothingIsOfferedWhileGatesAreOutOfTouch`.

**Cost.** The offer is 0 while only reports are lost, though a cut would then work.
