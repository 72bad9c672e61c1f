# X3502 (open): one engine's hung metrics hold up its gate's start

- **Found by:** the check of the fix of X3302. The engines were mocks.
- **How it shows:** The gate's sound engines give their first answer 5.8 s after it starts, where 0.9 is usual.
- **Cause:** `gate.New` waits for every engine's first scrape, for up to 5 s.
- **Not tried:** A shorter wait would bring [X3302](X3302-starting-gate-hides-other-work.md) back for engines with slow metrics. Reports would have to mark an engine that has not been scraped.
- **Test:** `TestOneEnginesHungMetricsDoNotHoldUpItsGatesStart` is expected to fail.
