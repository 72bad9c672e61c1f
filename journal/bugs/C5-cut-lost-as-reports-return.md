# A cut lost several kW as reports came back

**Found by** the random fault schedules (8200281). All figures are from simulated accelerators.

**How it showed.** No report reached the controllers for 4.5 s, and the cut stayed at 21 kW. As they came back it fell to 17 for over 10 s, under the 19.5 that status had promised.

**Cause.** A leader that hears nobody plans from the last reports, but stopped doing so at the first one that arrived. That plan had half of the fleet out, and woke idle instances in their place.

**Fix.** The machines that it had before the outage get the usual second to report, counted from its end.

**Test.** `TestACutIsKeptAsReportsComeBack`.

**Cost.** A machine that died in the outage stays in the plan for a second more. Routers avoid it by themselves.
A gate that takes longer to dial again is still replaced. Waiting 3 s would cover that, but the offer would count on machines that are still cut off for as long.
