# Status trails a fall while no report arrives (open)

**Found by** the random fault schedules. All figures are from simulated accelerators.

**How it showed.** Reports were lost from 2 s before a cut of 48 kW, but plans got out. At 10 s status gave 23 and 28 kW on two seeds, for a true 38 and 39.

**Cause.** Only the meter then shows the fall. It is 2 s late, and its readings are averaged for nearly 2 s more.

**Weighed against those runs, and not built.**

| Way | Result |
|---|---|
| Go by the forecast | With the link cut both ways the controllers get the same reports, none, and the true cut is 3 to 5 kW. Only the meter tells the two apart |
| Take each reading whole | At best the truth of 2 s before: 30 and 33 kW, still over 10% low |
| Carry the meter's slope of 3 s forward by its delay | Right at 10 s, but 48 kW for a true 42 at 12 s on the first seed, where the fall eases. That would say `holding` too soon |

Status stays low, which is the safe side.

**Test.** `TestStatusKeepsUpWhileNoReportArrives` is expected to fail.
