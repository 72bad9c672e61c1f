# A meter's stumble was counted twice against a given baseline

- **Found by:** the check of the operator's tools.
- **How it showed:** With X2001's trigger, a cut of 3 kW from a true `--baseline` ran at 8.8, and status gave 4.5.
- **Cause:** Such a cut's floor went up with each first reading, but never came back when one was dropped.
- **Fix:** It is set to the level, and not moved by its change. Only what the level lacks of the fleet's own floor stays unconfirmed.
- **Test:** `TestAMetersStumblingStartLeavesAGivenBaselineAlone`.
- **Cost:** None.
