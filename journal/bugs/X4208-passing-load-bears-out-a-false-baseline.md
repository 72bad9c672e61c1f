# X4208: passing load bore out a false baseline

- **Found by:** the check of the fixes to the ledger. [A fix for X2502](X2502-true-baseline-stays-disputed.md) caused it.
- **How it showed:** A baseline that was 35% high was disputed. The leader restarted while 10 kW of other load was on for 25 s. Status then said `holding` at 11 kW, for a simulated 0.8.
- **Cause:** Each new leader judged the dispute again, by the site as it then was.
- **Fix:** That change is undone, so a dispute stands.
- **Test:** `TestNeitherNoiseNorLaterLoadBearsOutADisputedBaseline`.
- **Cost:** That bug is open again.
