# X3807: a ceiling went on counting other load that had gone off

- **Found by:** the check of the operator's tools.
- **How it showed:** 30 kW of other load went off under a ceiling that bound. The simulated site was then held at 43 kW under a ceiling of 75, with flexible work moved, for as long as it stood.
- **Cause:** A fall that the accelerators do not explain is no cut, so it was added back, for every command alike. But a ceiling asks for a level.
- **Fix:** For a ceiling, only a fall to under what the fleet itself needs stays unconfirmed, in steering, status and the report. A cut that keeps its baseline still gets no credit for the fall. With the ceiling at 71 kW, the site now runs free at 61.
- **Test:** `TestOtherLoadThatGoesOffMakesRoomUnderACeiling`, `TestACeilingIsKeptThoughTheMeterReadsLessThanTheFleetDraws`.
- **Cost:** A meter that wrongly steps down by no more than the site's other load reads just like that load going off. The ceiling is then kept by the meter, and passed by the step. Status warns of the step, as it does under a slack ceiling.
