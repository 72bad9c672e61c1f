# A new event was unseen for up to 30 polls

- **Found by:** the grid check.
- **How it showed:** Among 600 past events, one was added and one purged between two polls. The call was seen after 53 s.
- **Cause:** A poll took it that any new event shifts the last page.
- **Fix:** A list of up to 20 pages is read whole. Of a longer one, the pages where the priority changes are read too, since a server that sorts as OpenLEADR does puts new events there. For a longer list in another order, only reading it all would do, and the limit is stated.
- **Test:** `TestANewEventIsSeenAtOnceThoughAnOldOneIsPurged`.
- **Cost:** Up to 21 calls a poll, on a server that ignores `active`.
