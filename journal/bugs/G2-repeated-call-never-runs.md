# A repeated call never ran after 2,000 other commands

- **Found by:** the grid check.
- **How it showed:** A standing event went back to a level that it had used. The ledger refused the id at every poll.
- **Cause:** Tries were counted among the commands in the state, and the earlier one was retired.
- **Fix:** Each poll also asks the ledger for the retired commands of the intervals that it is asked for. Opt-outs outlast retirement the same way.
- **Test:** `TestCallsAndOptOutsOutlastTheirRetiredCommands`.
- **Cost:** Two look-ups in memory for each interval and poll.
