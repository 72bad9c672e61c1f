# X4004: one step of 0.5 s made a moved answer think again

- **Found by:** the check of the fixes to engines, on mock engines.
- **How it showed:** With tools on offer and a break after the first word, a slow step or a stop string of 55 bytes gave a pause of 6.7 to 7.3 s. It is now 0.5 to 0.7.
- **Cause:** A continuation had 0.4 s of real time from its first event to its first text. A sound engine may take longer.
- **Fix:** It is given up only when its events stop, as a swallowing parser's do: for the class's longest gap, and a token's time for each byte of a stop string. That runs on the awake clock, with a strained gate's grace.
- **Test:** `TestAContinuationWhoseEventsKeepComingIsNotGivenUp`, `TestACallsNextEventMayTakeItsGapItsStopStringAndAStrainedGatesGrace`.
- **Cost:** A swallowed continuation is left after about 1 s, not 0.4, and later with a stop string. An engine that passes its gap target just then still has the answer written afresh.
