# Hung engines were counted as idle

- **Found by:** the check of the core under faults.
- **How it showed:** With no meter, and 4 or 5 busy simulated engines hung, status said `holding` at 33 kW for a true 27.5, for as long as they hung.
- **Cause:** Once its answers had moved, an instance that was down was booked by its load, which is none.
- **Fix:** One that is down counts at what its sensors read, if that is more. With no sensor, one that its gate reports as hung counts as busy, until the meter shows otherwise.
- **Test:** `TestAnEngineThatIsDownCountsAtWhatItMayDraw`, `TestAGateReportsThatAnEngineHangs`.
- **Cost:** One more field in reports. A dead engine's fall is seen a second later, as its sensors lag. With neither sensor nor meter, a hung engine that draws nothing makes a cut deeper.
