# X5201: a new leader recorded a grid call seconds late

- **Found by:** the check of the fix to [X4805](X4805-retired-command-reported-as-no-cut.md), with which it came.
- **How it showed:** An envelope of 2,016 past intervals asked for a report, and its commands had been retired. A call at a new leader's first poll was recorded after 3.9 to 4.4 s. With no report it took 0.5 to 0.7 s.
- **Cause:** The poll recalls those commands before it records any call. For each it unpacked a whole block of 128.
- **Fix:** A poll unpacks each block once. The same call is recorded after 0.9 to 1.1 s.
- **Test:** `TestRetiredCommandsCanStillBeRead` (`control/ledger`).
- **Cost:** A poll holds the blocks that it has read, up to 256.
- **Left:** The recall still comes first, and grows with the past week's intervals. To put it after the calls would only delay the next poll.
