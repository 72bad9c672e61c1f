# X3703: a cancelled standing event lost its last report, or had every lap reported twice

- **Found by:** the third check of clients and connectors.
- **How it showed:** An event that repeated without end asked for a report on all intervals, with `repeat: -1`, and was cancelled in its third lap. That lap was never reported. A new leader sent all three under a new name.
- **Cause:** "All intervals" meant one lap while the event had no end, and every lap once it had one. [The cancellation](X2603-cancelled-as-the-leader-changes.md) gave it one, and so does an edit of its `duration`.
- **Fix:** A series is laid out as planned, and a cancellation only cuts it short. With `repeat: -1` it goes lap by lap, whether or not it has an end. The ledger notes a sent report by its place in the series and not by its name, so a new leader counts as the old one did.
- **Also:** A request for the last intervals now gets the last that ran. A cancellation with no intervals was taken for a request for reports, which went on for ever. The two look alike, and the first rule to tell them apart caused [X4206](X4206-standing-request-for-reports-stops.md).
- **Wrong guess:** By its place alone, a report that a cancellation had cut short stood in for the whole one once the event was restored.
- **Test:** `TestAStandingEventThatIsEndedHasEachLapReportedOnce`, `TestACancellationKeepsTheReportsThatWereAskedFor`, `TestANewLeaderDoesNotRepeatAReportWhoseIntervalsWereEditedSince`, `TestAnEventThatIsRestoredAfterItsCancellationGetsItsWholeReport`.
- **Cost:** An event with an end and `repeat: -1` gets a report for each lap, where it got one.
