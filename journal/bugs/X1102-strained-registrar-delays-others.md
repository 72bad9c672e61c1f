# X1102: one gate that was short of CPU made keyed requests on other machines late

**Found by** the check of the core.

**How it showed.** With one idle gate of six stuttering, 63 of 400 keyed requests missed their first token's target.

**Cause.** The first round of a claim waited for every registrar that was up, and for a strained one up to 10 s.

**Fix.** It waits for a strained one only while the other votes make no quorum, or disagree on the seal.

**Tests.** `TestAClaimDoesNotWaitForAStrainedRegistrarOnceItHasAQuorum` (`core/attempt`).

**Cost.** None.
