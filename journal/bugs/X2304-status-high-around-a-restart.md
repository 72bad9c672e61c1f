# Status claimed 2 to 3 kW too much around a gate's restart in a cut

**Found by** the check of the core under faults, and by the record of 109,033 clients. All figures are from simulated accelerators, on real processes.

**How it showed.** Three of six gates restarted in a cut of 17 kW. For about 2 s status gave 20 to 21 kW for a true 17.5.

| Cause | Size | Fix |
|---|---|---|
| An engine that its gate is testing has one request, but the gate's mean power leaves that out. The estimate goes half by each | 1.9 kW | The mean is at least that of one request |
| A stopping gate's engines count by their sensors, which trail a fall by 2 to 3 s. The meter showed less, and that lowered the floor | 2.9 kW in `power_kw`, of which 1.1 was claimed | What such a sensor adds is leeway, like a silent machine's, so the miss is put down to it |
| The tests' power passed for what the machine had drawn while silent, and so explained away a high reading | All of a rise in that silence | An instance that returns down bears out no more than was assumed |

**After.** The worst reading of each restart was 0.3 to 0.9 kW high in four restarts, where it had been 1.5 to 3.3 in five.
One record of 4 minutes with gates' faults alone had no reading over 1.2 kW too high in 1,506, and the same run before the fix had 4.

**Tests.** `TestEnginesThatAGateIsTestingCountInFull`, `TestLateSensorsOfStoppingGatesDoNotLowerTheEstimate` and `TestAReturningGatesTestsDoNotExplainARiseInItsSilence`.

**Cost.** None found. Status is still up to 5 kW low for 2 s as those gates stop.
