# X7655: a replacement that 0.6.0 had scheduled still needed its giver

**Found by** the check of the tools for operators.

**How it showed.** With every node upgraded and the giver cut off, the old part was in force 15 s after its replacement's start.

**Cause.** A part that 0.6.0 gave or took names no call to replace. It agreed in size and end, and so was never sent again.

**Fix.** A summary says whether a part names one, and the giver gives again a scheduled part that should.

**Tests.** `TestAReplacementFromBeforeTheUpgradeNeedsNoGiver` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** One more revision of each such part.
