# X10006: a cut that held through an upgrade was settled as short (fixed)

- **Found by:** a check of the upgrade from 0.6.0, with a pause of 45 s before the last controller.
- **How it showed:** The simulated site cut over 4.4 kW throughout. Its report gave 0 kW for the pause, and four intervals were `short`. 0.6.0's report of the same record was right.
- **Cause:** [X7007](X7007-report-loses-the-stand-ins-verdicts.md)'s fix claims no cut in samples that nobody judged. The stand-in judged them, but had its verdicts only in memory, and it must restart before anyone can lead.
- **Fix:** While nobody leads, each controller copies the others' own verdicts once a second. It applies them to the samples that it later stores or lends. A copy is never copied again, since each match allows 0.8 s, and a verdict could so be passed along without end.
  The case's report is now within 0.3 kW of the true cut in each interval after the first, with none short.
- **Test:** `TestVerdictsOutliveAStandInThatStopsBeforeAnyoneLeads`, seen to fail without the fix.
- **Cost:** While nobody leads, one small call a second from each controller to each other. Verdicts are still lost if every controller that has them stops, or if the stand-in was cut off from all.
