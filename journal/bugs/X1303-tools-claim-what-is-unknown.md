# The dashboard denied a change, and `curtail` claimed a cut, without knowing

**Found by.** The check of the operator's tools, as leads.

**Cause.** The dashboard said "Nothing was recorded" for any 4xx, also for `stale_ticket`, and for `needs_recovery` after a try whose outcome was unknown. `curtail` restated any status against its command's baseline, so a status with no command and no baseline read as a cut of the whole site.

**Fix.** Only the leader's verdict on the change itself ends the dashboard's doubt, as in the Go client. `curtail` passes over a status that has no command, or is from before the start.

**Tests.** e2e `TestTheDashboardDeniesNoChangeWhoseOutcomeIsUnknown`, cli `TestAStatusThatKnowsNoCommandDeliversNone`. Both use made-up replies: neither bug was shown on real controllers.

**Cost.** None.
