# An edit to an old event in a long list took up to 30 polls

- **Found by:** the grid check.
- **How it showed:** Among 1,500 past events, two were called again. Neither had a command a poll later.
- **Cause:** A poll read a thirtieth of the pages that held only old events, so that a long list would delay no call.
- **Fix:** The poll is as it was. After it, the other pages are read until half of the period has gone, and news among them brings another poll at once. A server that fails such a read may be limiting calls, so it gets none for 300 polls.
- **Test:** `TestOldEventsInALongListAreSeenAtOnceWhenCalledAgain`, `TestAServerThatLimitsCallsStillGivesItsNewEventsAtOnce`. `TestNewEventsAreSeenAtOnceAmongThousandsOfOldOnes` allowed under 10 calls in a period; it now allows that many before the command is recorded, and gives an old event one poll and not 30.
- **Cost:** A server that ignores `active` gets a call for each 50 events at each poll, 8 at a time. OpenADR cannot ask what has changed, so no client can see an edit sooner than the server can give its list.
