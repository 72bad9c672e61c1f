# X2304 (open): a starting gate wakes its engines unseen

- **Found by:** the check of the core under faults.
- **How it showed:** As three of six gates restarted in a cut of 17.9 kW, status said `holding` at 20 for 0.3 s of a true 13.
- **Cause:** A gate proves its engines before its first report, and proved them all together.
- **Fixed in part:** It takes them in turn. Each has its share of 3 s, after which the next begins beside it. The same restart now dips to 87% of the cut and not 72%, though for about a second, and the meter's late view of it no longer turns status `short`.
- **Still open:** `holding` is then still a quarter too high. The proofs must follow the first report, and count in it. That was not built: a gate declares its adapters, and is ready, on what they find.
- **Test:** `TestAStartingGateWakesOneEngineAtATime`. `TestAStartingGateWakesNoEngineBeforeItCanReport` is expected to fail.
- **Cost:** A gate is ready up to 3 s later. More than one engine is busy if a proof outlasts its share, as it may on a real engine.
