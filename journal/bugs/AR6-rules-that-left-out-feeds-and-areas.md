# AR6: three rules for a site's commands did not hold for feeds and areas

**Found by** the check of 0.6.0's commands.

**How it showed.** A scheduled call did not replace the one that it named if its giver was away. `?situation=` missed calls, and any command that had been given and had ended. With 500 ceilings scheduled, an urgent one was refused.

**Cause.** A delivery dropped `replaces`. The situation was a digest of two lists' open commands. The limit for feeds was a copy of the site's, less one condition.

**Fix.** A part names the call that it replaces, and ends that one's part as it starts. If the replacement turns out to have been cancelled, the giver gives the old part again. The situation covers all three lists, and the last command of each. The limit applies only to a later start.

**Tests.** `TestAScheduledReplacementNeedsNoGiver` and `TestAGiversWrongClockReplacesNothingEarly` (`cli`). `TestAFeedsCeilingChangesTheSituation`, `TestScheduledCeilingsLeaveRoomForAnUrgentOne` and `TestEntriesOfFormat6ReplayByItsRulesForCalls` (`core/command`).

**Cost.** Entry format 7.
