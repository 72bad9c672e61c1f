# In a cut, the grid was offered the power that was already cut

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** Holding 20 kW, a site with `relative_to_present` reported 25.9 kW as available. A call for 23.4 brought 4.5.

**Cause.** The offer counts from the baseline in force, and such a grid's calls count from recent power.

**Fix.** `LOAD_SHED_DELTA_AVAILABLE` then leaves out the present cut.

**Test.** `TestTheGridIsOfferedOnlyWhatItsNextCallCouldCut`.

**Cost.** None.
