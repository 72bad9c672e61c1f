# AR9: a cancelled replacement ended the call once its giver was back

**Found by** the check of AR6's fix.

**How it showed.** A scheduled replacement was cancelled at another site, while the giver was cut off past its start. When the giver returned, no part of either call was left.

**Cause.** The giver had started the replacement, and withdrew the old call. It heard of the cancellation as a plain release.

**Fix.** An `Ending` says whether the call had yet to start. A site refuses a withdrawal that rests on such a replacement, and takes back one that it has taken. The giver puts the old call back unless that was released, and gives its parts again. A cancellation is owed until the end of the calls that it was to replace, and to their giver for a week more. A giver that heard of it no sooner had ended their reports at the replacement: a hold of 60 s was settled as 19.

**Tests.** `TestACallOutlastsAReplacementThatWasCancelledWhileItsGiverWasCutOff`, `TestACancelledReplacementIsTakenBackWhereItHadStarted` and `TestAGiverThatIsCutOffPastACallsEndHearsThatItsReplacementWasCancelled` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** A site whose clock is behind can cancel a replacement that has truly started, and the old call then returns. A site that cancelled one warns for up to a week while the giver is away. [A site of 0.6.0](X8308-a-site-of-060-takes-no-part-back.md) takes no part back.
