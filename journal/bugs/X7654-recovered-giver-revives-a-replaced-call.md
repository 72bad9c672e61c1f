# X7654: a recovered giver cut again for a call that had been replaced

**Found by** the check of the tools for operators.

**How it showed.** The replacement had completed. After the recovery the old call was active at its giver, and replaced at its peer.

**Cause.** The withdrawal waited for the giver to hold its part of a replacement that was over. A giver took no word of a replacement. It could also give again any part that had yielded.

**Fix.** Nothing waits for a replacement that is over, and a giver takes a replacement as it does a release. A part that has yielded is taken again only once its replacement is known to be cancelled. Otherwise its site tells the giver.

**Tests.** `TestARecoveredGiverHearsOfAReplacementThatIsOver` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** While the lost replacement still runs, the giver keeps its part of the old call, and status warns.
