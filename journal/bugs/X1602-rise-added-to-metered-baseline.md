# A rise in other load was added to a baseline that a meter had given

- **Found by:** the check of the fixes to commands and meters.
- **How it showed:** With a meter of 20 s and a leader with no memory, other load rose by 8 kW early in a cut. Status said `holding` at 8.5 kW for a true 0.
- **Cause:** The fix of X1207 moved any fresh baseline with every change of level, until two readings had agreed.
- **Fix:** Only a baseline from the model moves, and only with the first reading that is believed, or [its correction](X2001-stumbling-meter-in-a-cut.md). Hosts whose engines are down no longer count toward the least that a meter may read.
- **Test:** `TestARiseAfterAMetersFirstReadingCountsAgainstACut`.
- **Cost:** None. A rise between a cut's start and that first reading still cannot be told from load that was always there.
