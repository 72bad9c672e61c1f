# A deeper cut on a slow ramp blocked an urgent one

**Found by** the check of commands and the ledger. All figures are from simulated accelerators.

**How it showed.** 24 kW was scheduled a quarter of an hour ahead at 0.025 kW/s, and began its ramp. A cut of 15 kW was then called for now. After 30 s it was at 26%, and status said `shedding` and `healthy`.

**Cause.** The planner got one order, chosen by the level that each command would reach in the end. A ramp was no part of that choice.
The same mistake was in the rule for replacing: at its start, a scheduled command ended a shallower one that its ramp had yet to reach.

**Fix.** The command that allows least power now binds, and its order carries the others. Steering takes the least of all their targets, and moves as much flexible work as the nearest deadline needs.
A scheduled ramp that is late leaves the other command in force (`Command.Yields`). See [several-commands.md](../several-commands.md).

**Tests.** `TestAnUrgentCutIsDeliveredBesideADeeperOneOnASlowRamp`, `TestARampThatIsLateReplacesNoDeeperCut`. On real processes the urgent cut was over 100% and `holding`.

**Cost.** The urgent cut makes power fall faster than the other command's ramp limit. Each command in force adds one search of the flexible options to each plan.
