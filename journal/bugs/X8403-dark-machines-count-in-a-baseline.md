# Machines that had no power counted as idle in a baseline

**Found by** reading, and then in a test of the planner. All figures are from simulated accelerators.

**How it showed.** Half of a site lost power for 15 s, and its meter showed that. The baseline was 48.6 kW, for a true mean of 36.4.

**Cause.** A reading under the fleet's idle power was never taken for a step, even with the machines silent. So the estimate stood in for those seconds.

**Fix.** A fall that silent machines' own power explains is followed like one of other load. That lowers the baseline, and is never a cut.

**Test.** `TestSecondsInWhichMachinesHadNoPowerLowerABaseline`, which fails without the fix.

**Cost.** Seconds before a step down count at its level, so that baseline is 13% too low.

## If the controllers lose power too

Nothing then reads the meter, and those seconds counted as idle or were left out. After 15 dark seconds a baseline was 48.6 kW for a true 24.3. With a window of 300 s, of which 200 were dark, it was 48.6 for 16.2.
A restart of every process gives the same reports, so a gate now says when its host booted, for 15 minutes after. From the last leader's memory until that boot, or until the next leader began, its share of the baseline counts as nothing.

`TestSecondsInWhichTheControllersHadNoPowerEitherLowerABaseline` was seen to fail without the fix. No host was really rebooted.
A host that only rebooted while nobody led lowers a baseline too. A baseline that falls by over half makes a contract's look like a slip, which is refused. Reports gain key 5, and the leader's memory an optional field.

**Left.** A gate of 0.6.0, or off Linux, tells of no boot. With no memory, or one that is 15 minutes old, a baseline is of the time since the controllers' return. A reading of exactly 0 is still taken for a broken meter.
Such a baseline says `model` if under half of it was metered.
