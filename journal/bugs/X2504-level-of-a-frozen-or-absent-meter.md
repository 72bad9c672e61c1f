# A frozen meter set the site's level, and an election lost a true one

- **Found by:** a review of the fixes to meters, and then by tests.
- **How it showed:** A meter that was stuck 11% low from the start lowered the estimate by that much for good. After 15 minutes with no meter, a new leader dropped the other load that it had shown. Either could break a ceiling.
- **Cause:** A lone reading was dropped for every fault but a freeze. A successor knew that a meter had set the level only from the last 15 minutes.
- **Fix:** A lone reading that does not move is dropped if it is under the config's level. A successor keeps a meter's level, unless the meter has been away that long and `site` has been edited.
- **Test:** `TestAMeterThatIsFrozenFromTheStartDoesNotLowerTheEstimate`, `TestAMetersLevelOutlastsALongOutageUnlessTheSiteIsEdited`.
- **Cost:** A slow meter that reads under the config is believed from its third reading, not its first.
