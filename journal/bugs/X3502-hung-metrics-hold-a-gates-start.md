# X3502: one engine's hung metrics held up its gate's start

- **Found by:** the check of the fix of X3302. The engines were mocks.
- **How it showed:** The gate's sound engines gave their first answer 5.8 s after it started. They now take 1.2 s.
- **Cause:** `gate.New` waited for every engine's first scrape and list of models, for up to 5 s.
- **Fix:** Once one engine has answered, the rest get 0.5 s, and are tested last. Until its scrape ends an engine is reported like a hung one, whose power is in doubt, so [X3302](X3302-starting-gate-hides-other-work.md) does not come back.
- **Test:** `TestOneEnginesHungMetricsDoNotHoldUpItsGatesStart`.
- **Cost:** With no meter or sensor, such an engine counts as busy for up to 5 s. The gate's `/readyz` still waits for its test.
