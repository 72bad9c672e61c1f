# X4801 (partly fixed): with no controller, waiting work leaves a cut short

**Found by** drills that kill every controller in a cut that waiting jobs deliver. All figures are from simulated accelerators.

**How it showed.** The mean of a 60 kW cut was up to 2% short, in one run of twelve.

**Cause.** Routers go on starting jobs at the last plan's rate, with that plan's error, and the margin for it was 4 deviations of the site's noise.

**Fix.** The margin is 9 (`core/allocate/schedule.go`). It is used only while the Wait lever is part way, and plans or reports have stopped. The first 60 seeds from 91000 chose it, and 70 from 91100 checked it.

| Deviations | Short, of 60 | Short, of 70 | Least mean, kW | Mean, kW | Outside the steady band, of 130 |
|---|---|---|---|---|---|
| 4 | 2 | 9 | 58.7 | 62.5 | 0 |
| 6 | 1 | Not run | 59.9 | 63.3 | 0 of 60 |
| **9** | 0 | 3 | 59.6 | 63.6 | 12 |

**Cost.** Such a cut is 1 kW deeper, and one in ten leaves the steady band for some seconds. Being firm ranks first. The offer is the same, 0.2% fewer requests end within the run, and nobody is late or refused.

The check of this fix found that smaller cuts pay more, and gain nothing. On 12 seeds each, a cut of 25 kW left the steady band in 11 runs where it had in 3, and its mean went from 30.8 to 32.4 kW. One of 45 kW left it in 8 where it had in none, and went from 49.8 to 51.2. Of those 24, 23 were firm, where all had been. The margin is kept, since being short ranks above being deep.

**Test.** `TestACutThatWaitingWorkDeliversIsFirmWithNoController` requires a firm cut on a seed that held 59.5 kW without the change. It also plays one that is still under 1% short, which is expected to fail.
