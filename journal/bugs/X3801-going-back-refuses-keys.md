# X3801: going back to 0.4.0, as the runbook gave it, refused every caller's key

**Found by** the check of the operator's tools, on real processes.

**How it showed.** From when controllers of 0.4.0 led until a router was rolled back, it refused every keyed request, and interrupted running ones: 180 of 274 failed.

**Cause.** The runbook took the controllers back first. Their roster has no revisions and fences nothing, so routers of 0.5.0 can prove nothing by it, and are right to refuse.

**Fix.** The controllers now go back last. A router of 0.5.0 still refuses new keys [once one of 0.4.0 runs](K1-upgrade-answers-twice.md), and fails `/readyz/preferred`, but it ends the answers that it has begun.

**Test.** `TestAnAnswerThatBeganBeforeARouterOfAnEarlierReleaseEnds` (`core/attempt`). The order itself needs the earlier binary, so it was only run outside the project.

**Cost.** Those refusals, while the routers are rolled back.
