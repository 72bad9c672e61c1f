# A shared meter that was first heard in a cut turned its other load into a shortfall

- **Found by:** the check of clients and connectors.
- **How it showed:** Status gave -12 kW for a true 18, and all flexible work moved.
- **Cause:** The baseline came from the model, which has no other load. The first reading moved the level, and not the baseline.
- **Fix:** Cuts on the site's own baseline are judged as if it had moved too, less the margin for the model's error. Ceilings and given baselines are not.
- **Test:** `TestOtherLoadThatAMeterFirstShowsInACutIsNoShortfall`.
- **Cost:** The ledger keeps the model's baseline, so a report understates the cut unless it is given one. Status says so.
