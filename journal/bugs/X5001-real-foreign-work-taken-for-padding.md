# X5001: a report lowered a true baseline when another balancer's work ended

- **Found by:** the check of the fixes to baselines. [The second fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) caused it.
- **How it showed:** That work began while the meter was out, and a cut was given. The meter came back and saw it, and then it ended. The report took 4.8 kW off the baseline.
- **Cause:** The doubt in unmetered foreign work lasted for the whole command.
- **Fix:** It ends if a returning meter leaves the floor where it was (`clearForeign`). Work that counted twice would have lowered that.
- **Test:** `TestForeignWorkThatAReturningMeterBearsOutPadsNothing`.
- **Cost:** If other load has also changed meanwhile, the doubt stays. So it does if the work draws more than its model ([X5302](X5302-foreign-work-above-its-model.md)).
