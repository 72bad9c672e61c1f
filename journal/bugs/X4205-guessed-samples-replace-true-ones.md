# X4205: samples with a wrong time kept out the true ones

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** In a cut the controllers rebooted 45 s ahead, and were corrected 25 s later. 25 of 28 stored samples then said 27 kW for a time at which the meter read 43. With that correction undone and every node present, only 3 samples of 38 s were stored, and one was false.
- **Cause:** Rows are taken only if they are later than the last. Every controller reads the meter from its start, before the time is settled, and dropped rows from the future only if they were over a minute ahead.
- **Fix:** The [late correction of the site's time](D9-cut-ends-early-after-step-and-reboot.md) is undone. A controller also forgets its own rows if the site's time steps in its first 15 minutes, when only a wrong clock at boot explains a step.
- **What is left:** If no node is heard before the first plan, the site's time stays wrong, and its samples with it. That is D9. A follower learns of the correction up to a second late, and could lend such rows meanwhile if its clock was behind.
- **Test:** `TestReadingsFromBeforeTheTimeWasCorrectedAreNotStored`.
- **Cost:** The seconds from such a boot to the first plan are unmetered.
