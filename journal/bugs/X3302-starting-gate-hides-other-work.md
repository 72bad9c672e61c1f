# A starting gate reported busy engines as idle

- **Found by:** the check of the fixes to slow disks and starting gates.
- **How it showed:** A gate whose 8 engines also served another balancer restarted in a cut of 10 kW. For about 2 s status put the power up to 6.5 kW under the truth.
- **Cause:** The [fix for a starting gate's proofs](X2304-starting-gate-wakes-its-engines.md) made the first scrape wait for the engine's turn too, while reports began at once.
- **Fix:** The gate scrapes each engine as it asks what it serves, before any report. That wakes no accelerator.
- **Test:** `TestAStartingGatesFirstReportHasItsEnginesOtherWork`.
- **Cost:** One more scrape of each engine at the start.
