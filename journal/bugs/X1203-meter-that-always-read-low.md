# A meter that had always read 0.6 of the truth was believed

- **Found by:** the check of clients and connectors.
- **How it showed:** A ceiling of 58 kW was "delivered" and `healthy` at a true 67.
- **Cause:** A first level had only to cover 0.7 of the accelerators, which is about a third of the site.
- **Fix:** Any level, first or after a step, must cover 85% of the config's site, less the hosts of silent machines, or else the site without its cooling. A first try had no such allowance, and disbelieved a meter on the IT load alone.
- **Test:** `TestAMeterThatReadsLessThanTheFleetDrawsIsNeverBelieved`.
- **Cost:** A site whose config overstates its hosts by that much now gets `disagrees` until the config is corrected.
