# X7651: sites settled one call to different ends

**Found by** the check of the tools for operators.

**How it showed.** A call held for 50 s. At a site that had released its own part, its final report ended it after 19 s, with every interval met. A site or a giver that heard late gave a later end, or another outcome.

**Cause.** A withdrawal said only that the call had ended. Each site took its own part's end and outcome for the call's.

**Fix.** A withdrawal carries the call's `Ending`: when it was released, and when and by what it was replaced. Sites merge these, and the earliest stands. A report also merges what each site and the giver know.
Asking only the giver was rejected, since it may be lost, or the last to hear. If two clocks differ, the later reading is taken, since an end that is too early hides intervals.

**Tests.** `TestEverySiteSettlesACallToTheSameEnd` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** Format 7 gains `call_end`. A report waits up to 2.5 s for a silent giver outside the area, and is final without it. A site that runs 0.6.0 names no time, so its withdrawal counts from its arrival.
