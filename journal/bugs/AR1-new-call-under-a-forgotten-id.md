# AR1: a new call under an id that a recovery had forgotten was dropped in silence

**Found by** the check of AR1's fix, which caused it. No release had it.

**How it showed.** A call was given and released after its giver's backup. The recovered giver took a new call with that id. `curtail` exited with 0, nothing ran, and the call was then released with no warning.

**Cause.** A part is known by its giver and id alone. So the sites took the new part for a late copy of the old, and passed the old release on to the giver.

**Fix.** The giver refuses an id that a site knows to have ended. If it could not ask, the sites refuse a part that was recorded at another time, and the giver keeps the call open and warns.
Running the new call was rejected for now: releases would need an order among calls with one id, and one that was given at a site with the older part could be lost.

**Test.** `TestANewCallUnderAnIDThatARecoveryForgotIsNotDroppedInSilence` in `cli`.

**Cost.** The operator must give a new id.
