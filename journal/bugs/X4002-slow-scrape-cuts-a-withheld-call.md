# X4002: a withheld call was cut although every scrape showed work

- **Found by:** the check of the fixes to engines, on mock engines.
- **How it showed:** With scrapes of 0.22 to 0.28 s, a call that was withheld for 8 s was cancelled at 2.3 s and run again.
- **Cause:** Moved counters are dated to the scrape before. That date was taken for the start of a lull, though no scrape had found them still.
- **Fix:** Two scrapes must give equal counters, with at least 0.1 s between the end of one and the start of the other, and at least the time of the canary. A step takes no longer than that.
  Half a second was considered, but canaries move the counters every 0.7 s, so few scrapes would prove so much.
- **Test:** `TestASlowScrapeIsNotTakenForStillCounters`.
- **Cost:** A stalled stream on an engine with such scrapes may wait for its review.
