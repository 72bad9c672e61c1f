# X7015: naming a fallback made `connect` give up on a pinned answer after 3 s

- **Found by:** the second record of clients against the promises. 0.6.0 has it too.
- **How it showed:** All of home's routers were down for 4 s. Six of six answers that could not leave failed, where none did with no `--fallback`.
- **Cause:** The rule that gives a new request its quick 503 also ended answers that had begun. It [was chosen](../keys-across-sites.md) because drills scored an answer that outwaits an outage as late.
- **Fix:** A request that may have begun keeps the client's patience. The scorer lengthens its limit by the outage and the 5 s in which instances return, but only if it could go to no other site. The virtual drills' clients still give up at once, so they count more stranded answers than real ones would.
- **Tests:** `TestAPinnedAnswerOutlastsAShortOutageBesideAFallback` failed before the fix. `TestPlantedFleetErrorsAreFound` has the scorer's three cases.
- **Cost:** If the site stays down, such an answer gets its error after 30 s, and not after 3.
