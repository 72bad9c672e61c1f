# The same call of "now", written again, did not run

- **Found by:** the grid check.
- **How it showed:** A 10 s call ran. A minute later the utility wrote the same event again, and no cut followed.
- **Cause:** The ledger kept what the last version asked, so it could not tell a rewrite from a rename.
- **Fix:** It also keeps a digest of all but the event's stamp. A write after the run that changes nothing else is a new call. One during the run, or within a minute of an early end, is a retry.
- **Test:** `TestTheSameCallOfNowWrittenAgainRunsAgainOnceItIsOver`, and the model of random edits.
- **Cost:** A server that stamps its finished "now" events afresh, with no change, calls them again. A missed call was judged the worse error.
- **No fix:** Shortening a "now" event after it has completed runs it again. That is the same document as a new, shorter call, and is taken as one for the same reason.
