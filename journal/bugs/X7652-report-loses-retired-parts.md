# X7652: an old call's report lost every moved part

**Found by** the check of the tools for operators.

**How it showed.** After 2,000 more commands at one site, 5 met intervals of 6 became none, in a report that was still final.

**Cause.** The highest revision was sought only among the commands that were not retired. An error in reading the archive was taken for the end of the list.

**Fix.** `Finder.Part` searches the archive too, also when a site other than the giver looks the call up. An error in reading is returned.

**Tests.** `TestACallsReportOutlastsTheRetirementOfItsParts` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** The archive is indexed by whole ids, so 4,096 revisions are tried for each peer. A site whose first revision was higher is named as missing.
