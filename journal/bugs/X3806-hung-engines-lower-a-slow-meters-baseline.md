# X3806: with a slow meter, hung engines lowered a metered baseline

- **Found by:** the check of the operator's tools. [The fix for X2901](X2901-hung-engines-pad-the-baseline.md) caused it.
- **How it showed:** With a meter that refreshes every 15 s, engines hung and went on drawing power. The baseline was 47.9 kW for a simulated 51.2.
- **Cause:** The guess at them was left out of every second that had no recent reading, and a slow meter has none for most.
- **Fix:** Only what no reading has borne out is left out. A slow meter's reading also replaces the guesses since its last one. Without that, engines that hung idle padded the baseline by a quarter of the guess.
- **After:** 50.4 kW for 50.4.
- **Test:** `TestASlowMetersBaselineHasWhatHungEnginesDraw`.
- **Cost:** Until two readings have followed a hang, a baseline can still be low by part of the guess.
