# X4771: after a change of `report_s`, grid reports were lost or repeated

- **Found by:** reading, and then a test.
- **How it showed:** With 10 s changed to 4, a new leader reported the last 40 s again, even of an event that was over. Changed to 25 s across an outage, 40 s were never reported.
- **Cause:** Sent reports are noted by number, and each leader numbered the whole event by its own `report_s`.
- **Fix:** The ledger keeps each period and the time from which it holds, in the memo `oadr.periods`. A report that is under way keeps its length, and numbers count on.
  A period in each event's layout would not do: that is dropped with the last report, and a new leader looks back for 25 hours.
- **Test:** `TestEachMomentIsReportedOnceThroughAChangeOfThePeriod`.
- **Cost:** A new period begins up to one old period late. The memo grows by about 60 bytes with each change. A change that is made together with the upgrade cannot be known.
