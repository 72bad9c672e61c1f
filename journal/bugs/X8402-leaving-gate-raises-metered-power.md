# A gate's clean exit raised `power_kw` at a site with a meter

**Found by** a record of a site under faults, on real processes. All figures are from simulated accelerators.

**How it showed.** As a gate of four large instances left, status gave 43.6 kW for a true 38.8. The meter was `suspect` for 7 s, and then said to have stepped by -5.2 kW.

**Cause.** A leaver's work is [at least that of its last 30 s of foreign requests](OV2-leaving-pod-counts-as-cut.md). With a meter, all of that was moved to the floor, though the estimate had never counted it. The step is that of waking four instances. The gate had started 22 s before, and a gate reports its tests of an engine that is down as foreign work. In a second record, two gates left 9 s after their engines had restarted, and power was 35% too high.

**Fix.** With a meter, the floor takes over only what the last report had. Reports of an engine that is down add nothing to the peak, which also mends feeds and sites with no meter.

**Test.** `TestForeignWorkThatEndedBeforeItsGateLeftAddsNothingToMeteredPower`. Without the fix, power is 19% too high. `TestAGatesOwnTestsAreNotTakenForWorkThatOutlastsIt` fails without the second part.

**Cost.** None.
