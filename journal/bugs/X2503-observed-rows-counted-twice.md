# `offer` counted a trial's rows once for each copy

- **Found by:** the check of the operator's tools.
- **How it showed:** Beside their `.gz` copies, the files of `--observe` gave 7.6 requests a second for 3.8, and a bid of 10.2 kW for 6.0.
- **Cause:** X1308's fix knew a row by its id, and observed rows had none.
- **Fix:** Gates give each a random id. Older rows are known by their millisecond and their lengths.
- **Test:** `TestAnObservedRowThatIsInTwoFilesCountsOnce`.
- **Cost:** 17 bytes a row. Two older rows that share all three count as one, which lowers a bid.
