# `site.other_load_kw` was left out while no meter had been heard

- **Found by:** the check of the operator's tools.
- **How it showed:** With `other_load_kw: 30` and the meter out of reach, a ceiling of 71 kW was `holding` and `slack` at a true 79.7.
- **Cause:** The setting only bounded what a meter might read.
- **Fix:** It is part of the floor until a meter gives one. It is rough, so a first reading that shows less of it is simply believed.
- **Test:** `TestTheConfigsOtherLoadCountsUntilAMeterIsHeard`.
- **Cost:** If a site with this setting and no meter is upgraded during a cut, the baseline of 0.4.0 lacks that load, and the rest of the cut is deeper by as much.
