# A frozen engine's power counted as cut once its probes timed out

**Found by** two records of a site under faults, on simulated accelerators.

**How it showed.** A machine's busy engines froze, with no sensors and no meter. Status said `holding` with 31 to 33 kW for a true 23 to 25, for as long as that lasted.

**Cause.** A gate reported an engine as hung only until a probe failed. The planner took it for idle after that.

**Fix.** It is also reported as hung while its last probe has timed out. A refusal or an error still ends that.

**Test.** `TestAGateReportsAnEngineWhoseProbesTimeOutAsHung`, which fails without the fix. On real processes, status now gives 24.6 kW for a true 26.3.

**Cost.** An idle engine that freezes counts as busy, unless a sensor or the meter says otherwise.
