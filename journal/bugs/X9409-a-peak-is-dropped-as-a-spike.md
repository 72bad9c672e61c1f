# A report dropped a real peak as a spike, and so overstated a cut

**Found by** the check of the upgrade, on real processes. All figures are from simulated accelerators.

**How it showed.** A cut began just after another's release, as power peaked for 4 s. An early release had recorded it, and gave a mean cut of 1.8 kW. Opened later, the same record gave 3.8 kW, and `short` became `unmetered`. 0.6.0 does the same.

**Cause.** Those releases stored no verdicts. A sample with none was a spike if it was a tenth from the median of 15, so any peak of up to 7 s was dropped. That also applied to samples that today's controllers read with no leader.

**Fix.** A high sample is a spike only if it is also a tenth over both of its neighbours. Such a record now settles as its own release said.

**Test.** `TestAPeakThatNoLeaderJudgedCountsAgainstTheCut`, which was seen to fail without the fix.

**Cost.** A meter's error that lasts two samples or more, and that no leader saw, counts against the cut if it is high. A true peak of one sample is still dropped.
