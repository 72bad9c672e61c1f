# X4762: the model's baseline beside a given one lacked a late meter's correction

- **Found by:** the reading of the journal's leads.
- **How it showed:** In a test, the config had 40 kW too much other load, and a contract's cut began with no meter. The meter came, the cut was released, and the next kept the model's baseline, 40 kW too high. So did the report's comparison with the site's own.
- **Cause:** Metering followed only the baseline that a command was steered by. A release was also bounded by the other commands' frozen baselines, not their corrected ones.
- **Fix:** An order carries the model's baseline too, and a cut that takes it over takes its correction. A release stays under each command whose baseline has proved too high. A given baseline is never lowered.
- **Test:** `TestALateMeterCorrectsTheSitesOwnBaselineBesideAGivenOne`.
- **Cost:** None.
