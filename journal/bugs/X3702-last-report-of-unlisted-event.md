# X3702: a new leader never sent the last report of an event with no command

- **Found by:** the third check of clients and connectors.
- **How it showed:** The leader died just before an event at level 0 ended, and the server honoured `active`. No report came, and no warning.
- **Cause:** The polls ask by id only after events with commands, and the look back took only those that ended over 15 minutes before. The ledger had the event's layout, but used it only for a cancellation.
- **Fix:** A layout stays in the ledger until its event is over and its reports are sent. Any leader reports from it, after it has asked by id for edits. It also serves when the event's id is used for a new call. The look back takes every event that is over and has no layout.
- **Wrong guess:** The look back at first took recent events for old ones, whose reports wait for the server's list. If it saw one before the polls did, a failure raised no warning.
- **Test:** `TestTheLastReportOfAnEventThatEndsUnseenIsSentOnce`, `TestANewLeaderReportsAnEventThatNoLeaderSaw`.
- **Cost:** One call to the server for each such event, at a change of leader.
