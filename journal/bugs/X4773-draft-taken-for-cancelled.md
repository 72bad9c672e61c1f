# X4773: a draft grid event that became a standing request got no reports

- **Found by:** reading, and then a test.
- **How it showed:** An event asked for reports and had no times. It was then given the start `0001-01-01` and the duration `PT0S`, and its reports stopped or never began.
- **Cause:** Those times cancel an event that has had other times, and having none counted as that.
- **Fix:** An event has had times only if it had a date, or a length from now.
- **Test:** `TestADraftThatBecomesAStandingRequestIsNoCancellation`.
- **Cost:** A request that never had times cannot be cancelled in that way, as one that always had those two cannot. Deleting it ends it.
