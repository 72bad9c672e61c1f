# X5102: a recovery soon after a retirement refused keys

- **Found by:** the check of the fixes to rosters, on real processes.
- **How it showed:** On a site a few minutes old, a gate was retired, and the controllers were then recovered from a backup. 59 of 62 callers' keys were refused.
- **Cause, fix and cost:** Those of [X5101](X5101-regain-after-a-retirement.md). None is refused now.
- **Test:** `TestAGateThatALaterLeaderRetiredDoesNotComeBackWithABackup` (`control/feed`).
