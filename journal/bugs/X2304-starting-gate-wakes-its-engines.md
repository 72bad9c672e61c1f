# A starting gate woke all its engines at once, unseen

- **Found by:** the check of the core under faults.
- **How it showed:** As three of six gates restarted in a cut of 17.9 kW, status said `holding` at 20 for 0.3 s of a true 13.
- **Cause:** A gate proves its engines before its first report, and proved them all together.
- **Fix:** It takes them in turn. Each has its share of 3 s, after which the next begins beside it.
- **Test:** `TestAStartingGateWakesOneEngineAtATime`.
- **Cost:** A gate is ready up to 3 s later. One engine of each starting gate is still busy unseen, and more are if a proof outlasts its share, as it may on a real engine.
