# A cut kept a standing ceiling's old baseline

**Found by** the check of commands and the ledger, and that of the grid. All figures are from simulated accelerators.

**How it showed.** A ceiling of 120 kW was set at 81 kW, and traffic took the site to 118. A cut of 8 kW then counted from 81: the site shed 24 kW, and status said -14.

**Cause.** The ledger guessed that a ceiling bound if the site was within 5% of it, and guarded only against a baseline that was too high.

**Fix.** Each baseline in an entry says how long the site has been held back (`held_back_s`). A ceiling lends its baseline only if the site has been held back ever since that was frozen, and still draws less than it. An entry without the field replays by the old guess.

**Tests.** `TestACeilingFromAQuietHourIsKeptAndLendsNoBaseline`, `TestACeilingLendsItsBaselineUntilTheSiteHasRunFree`. On real processes the baseline was 116.7 kW for a true 116.0.

**Cost.** One more field in entries of format 5.
