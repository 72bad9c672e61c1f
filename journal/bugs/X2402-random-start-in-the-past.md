# `randomizeStart` shifted a grid call into the past

- **Found by:** the check of clients and connectors.
- **How it showed:** Calls of 5 minutes from "now", with a range of 10, were recorded for 243, 182 and 0 s, with no warning.
- **Cause:** The shift went either way, and time that is over is dropped.
- **Fix:** It only delays. Going by the event's creation would miss one that is rewritten at short notice, and going by its last edit would move one that is running.
- **Test:** `TestARandomStartLosesNoneOfACall`.
- **Cost:** Starts spread over half the range. It caused [X2601](X2601-upgrade-moves-a-shifted-event.md).
