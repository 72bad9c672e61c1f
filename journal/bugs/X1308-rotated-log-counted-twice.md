# `offer` counted a rotated log and its `.gz` twice

- **Found by:** the check of the operator's tools.
- **How it showed:** Logs that were fetched daily held a day in both forms. 8 requests a second were read as 16, and the bid was 15.7 kW for a true 13.0.
- **Cause:** Only the same file, or the same idempotency key, was recognised.
- **Fix:** Rows with the same id, key, times and lengths are merged as repeats are. Comparing files' first rows would have missed logs that were joined or copied in part.
- **Test:** `TestARowThatIsInTwoFilesCountsOnce`.
- **Cost:** Every row is now sorted twice on disk, as keyed ones were.
