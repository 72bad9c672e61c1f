# X4402: with no meter, an overlapped rename still counted twice under a ceiling

[Fixed in 0.6.0](../accelerator-ids.md). The rest is as it stood before that.

- **Found by:** the second check of the fixes to status and clocks. [The fix for X4102](X4102-renamed-gate-counted-twice.md) was incomplete.
- **How it showed:** Two gates were renamed, the new starting before the old stopped. A ceiling was given while both ran, or the leader changed as the old stopped. After they were retired, status gave 51 to 54 kW for a simulated 34 to 37.
- **Cause:** The floor took in both gates. It gives back only an overlap that began under a command, and only if one leader sees the old gate both run and stop.
- **Fix:** That of [X4403](X4403-overlapping-gates-pad-the-baseline.md): gates that surely share their engines never count twice, so there is nothing to give back.
- **Test:** `TestTwoGatesOfTheSameEnginesCountOnceUnderACeiling`. Without the fix both cases are 8% too high. On real processes status now gives 36.2 kW for 36.6, and 34.3 for 34.7.
- **Still open:** for gates in different network namespaces, or of 0.4.0. The error is on the safe side: the site is held too low. The second fix for X4403 keeps it there if a meter had allowed for the overlap and is then lost. `TestOverlappingGatesInTwoContainersCountOnceUnderACeiling` is expected to fail.
- **Rejected, from reading and not by a run:** giving back an overlap that began before the command. Like pods on one host join one after another, so any that stopped would come off the floor, and status would err low where it now errs high.
