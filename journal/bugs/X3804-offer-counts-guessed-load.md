# X3804: the offer kept a guessed baseline's error

- **Found by:** the check of the operator's tools.
- **How it showed:** When the meter was first heard in a cut, the offer went from 12 to 22 kW, and 19 kW then gave a simulated 13.6. With too low a guess it fell from 11 to 1.2.
- **Cause:** The baselines of commands in force were corrected, but not the one that the next cut would keep. [X3803](X3803-cut-keeps-a-ceilings-guessed-baseline.md) is the same mistake.
- **Fix:** That one is corrected as the cut's would be. The offers are now 13.3 and 12.0 kW, and 11.3 gave 11.8.
- **Test:** `TestTheOfferAllowsForWhatAMeterFirstShowsInACut`.
- **Cost:** None found.
