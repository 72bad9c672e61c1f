# A slow meter's low first value stayed in the baseline

- **Found by:** the check of the operator's tools.
- **How it showed:** A meter of 10 s was first heard in a cut of 5 kW, and began 8 kW low. The cut ran at 14, and status gave 5.
- **Cause:** Only a reading within 5 s corrected the first. A later one may be a rise in other load (X1602), and the meter alone cannot tell which.
- **Fix:** The config decides: a second value corrects a low first one if it agrees with `site`, other load included. Otherwise it is a rise, also after a first value that was dropped as frozen.
- **Test:** `TestASlowMetersSecondValueInACutCorrectsTheFirstOnlyIfTheConfigAgrees`.
- **Cost:** Other load that comes on between the two, and is just what `site` overstates, is missed. If `site` is wrong, the cut still runs deep, which is the safe way to err.
