# A new leader reported a meter that was not believed as OK

- **Found by:** the grid check.
- **How it showed:** The meter read a tenth for half of an event, and the leader stopped before the report. The utility was told 0.5 kW, `OK`, for a true 5.1.
- **Cause:** A follower keeps readings with no verdicts, and preferred them to those in the ledger. The ledger has none between commands.
- **Fix:** With a grid link, followers fetch the verdicts of the leader each second, and one that starts asks the others for their day. A reading that no leader judged only fills a gap, and is checked against the size of the site.
- **Test:** `TestALeadersDoubtOfTheMeterOutlivesIt`.
- **Cost:** One small call a second from each follower, and a second day of samples in memory (about 4 MB).
