# Sensors that had always read high doubled the offer

- **Found by:** the check of clients and connectors.
- **How it showed:** At 1.8 times, status said `holding` at 24 kW for a true 14, and blamed a sound meter.
- **Cause:** Gains of up to 2 were taken in silence, and the first reading of the meter hid the error in the floor.
- **Fix:** Sensors raise a profile by a fifth at most, and status warns at that bound. In the same run the offer is now 14.1 kW, of which 12.3 come in 10 s, and status is right.
- **Test:** `TestSensorsThatHaveAlwaysReadHighAreNotFollowedFar`.
- **Cost:** If a profile is truly over a fifth too low, the offer is low and a cut deep until it is calibrated.
