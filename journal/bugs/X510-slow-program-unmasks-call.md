# A new leader started an overridden call while a program was slow

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** A ceiling of 4 kW, overridden by one of 100 kW, ran for a poll after a change of leader. A reservation in doubt likewise stopped raising its subscription.
- **Cause:** An event in doubt gave no intervals, so it masked nothing.
- **Fix:** Its times and priority mask without a unit. What it outranks is neither started nor released. An event that is unusable for another reason does this only while it has commands.
- **Test:** `TestANewLeaderChangesNothingWhileAProgramIsSlow`, `TestAnUnusableEventMasksOnlyWhileItHasCommands`.
- **Cost:** While a program cannot be read at all, a new call that its events outrank does not start. Status warns.
