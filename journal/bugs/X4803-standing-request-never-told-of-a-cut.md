# X4803: a standing request for `OPERATING_STATE` was told `RUNNING_NORMAL` through a cut

- **Found by:** the last check of the grid.
- **How it showed:** One event only asked for reports, and another cut the site. Every report said `RUNNING_NORMAL`, with the quality `OK`. So did a forecast of an interval whose cut was scheduled.
- **Cause:** The state went by the event's own commands, of which such an event has none, and only by those that had started.
- **Fix:** An event with no intervals gets the state under all events: a cut outranks an opt-out. Time still to come is `ESTIMATED`, and counts scheduled cuts.
- **Test:** `TestAnEventThatOnlyAsksForReportsIsToldOfEveryCall`, `TestAStateThatIsStillToComeIsAnEstimate`.
- **Cost:** None. An operator's own cut is still not the grid's, and a scheduled ceiling is not foreseen to bind.
