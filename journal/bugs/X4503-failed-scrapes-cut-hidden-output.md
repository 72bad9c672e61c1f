# X4503: failed scrapes made hidden output look like a stall

- **Found by:** the second check of the fixes to engines, on mock engines.
- **How it showed:** A server hid 6 s of an answer, and `/metrics` gave 503 for the first 2.5 s. The answer was cancelled and run again. It now runs once.
- **Cause:** Steps from while the scrapes failed were held against a count that had missed them.
- **Fix:** Steps prove a stall only if every scrape since they began has given a count.
- **Test:** `TestOutputThatIsHiddenWhileScrapesFailIsNotTakenForAStall`.
- **Cost:** A stream that does stall while scrapes fail can wait for its review, at 11 s.
