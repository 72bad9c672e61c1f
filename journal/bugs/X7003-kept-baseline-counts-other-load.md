# A cut that kept an earlier baseline counted other load that had gone off

**Found by** a second check of 0.6.0's operator's tools.

**How it showed.** Other load went off in a first cut. A second kept that baseline: by `baseline_of`, as a grid's event resumed, or just after a release. An idle site said `holding` with 8.0 kW, and met every interval.

**Cause.** The estimator kept a basis only while its command stood, but the ledger lends a baseline for longer. The old total was paired with the present floor.

**Fix.** A kept baseline's basis is rebuilt from [its makeup](../what-a-baseline-was-made-of.md), which also brings back the machines that have left since.

**Test.** `TestACutThatKeepsTheBaselineOfOneThatIsOverClaimsOnlyWhatWasCut`.

**Cost.** None.
