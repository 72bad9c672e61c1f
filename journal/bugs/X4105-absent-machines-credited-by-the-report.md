# X4105: a guess at absent machines still counted in a report, and after a change of leader

- **Found by:** the check of the fixes to status.
- **How it showed:** A report settled 18 kW for a simulated 9. With a new leader just before the cut, status said `holding` at 8.7 for 1.
- **Cause:** [What had proved unfounded](X2901-absent-machines-pad-the-baseline.md) was not in the stored readings, and the guesses were not in a leader's memory.
- **Fix:** `baseline_over_kw` includes it, and the memory carries the guesses at both absent and hung engines.
- **Test:** `TestAGuessAtAbsentMachinesReachesASuccessorAndTheReport`.
- **Cost:** One optional field in the memory.
