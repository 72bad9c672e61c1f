# Machines that had no power counted as idle in a baseline

**Found by** reading, and then in a test of the planner. All figures are from simulated accelerators.

**How it showed.** Half of a site lost power for 15 s, and its meter showed that. The baseline was 48.6 kW, for a true mean of 36.4.

**Cause.** A reading under the fleet's idle power was never taken for a step, even with the machines silent. So the estimate stood in for those seconds.

**Fix.** A fall that silent machines' own power explains is followed like one of other load. That lowers the baseline, and is never a cut.

**Test.** `TestSecondsInWhichMachinesHadNoPowerLowerABaseline`, which fails without the fix.

**Cost.** Seconds before a step down count at its level, so that baseline is 13% too low.

**Left.** If the controllers lose power too, nothing has read the meter, and [those seconds count as idle](../leaving-a-lost-site.md#the-real-cause). A restart of every process gives the same reports, and taking that for darkness would put a cut out of reach. A reading of exactly 0 is still taken for a broken meter.
Such a baseline says `model` if under half of it was metered.
