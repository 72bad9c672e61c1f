# X4006: a dead engine cut a starting gate's wait for its other engines

- **Found by:** the check of the fixes to engines, by reading.
- **How it showed:** Beside a refused connection, an engine that took 0.8 s to answer was first reported as hung.
- **Cause:** The refusal counted as the first answer, after which the rest get 0.5 s.
- **Fix:** Only an engine that has said what it serves starts that wait.
- **Test:** `TestADeadEngineDoesNotCutShortItsGatesWaitForTheOthers`.
- **Cost:** A gate with only dead and frozen engines takes 5 s to start.
