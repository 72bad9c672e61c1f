# OV4: an offer with notice counted guests that would be gone

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** A receiver offered 15 to 18 kW with notice. A scheduled cut of 70% of that delivered about a fifth.
- **Cause:** The offer counted from the present baseline, but guests are turned away before the real one is measured.
- **Fix:** The offer, and so the warning, leaves out the guests' share of each pool's power above idle. Their packed power would be too little, since a site spreads its work between cuts.
- **Test:** `TestTheOfferWithNoticeLeavesOutGuests`.
- **Cost:** That share is an upper bound. In the case that showed the bug, where guests are 8 of 9 requests, the site now offers nothing with notice, though it could cut 2 to 3 kW.
