# Deleting an event could leave status degraded for 25 hours

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** A report made between the deletion and the next poll got 404, and was tried again each minute.
- **Cause:** Nothing dropped the reports of a deleted event.
- **Fix:** A refused report is dropped if the server says that its event is gone, and still serves its list of events.
- **Test:** `TestNoReportIsOwedForADeletedEvent`.
- **Cost:** Up to two more calls for each event with a refused report, each time it is tried.
