# An edit to an old event in a long list takes up to 30 polls (open)

- **Found by:** the grid check.
- **How it shows:** Among 1,500 past events, two are called again. Neither has a command a poll later.
- **Cause:** OpenADR cannot ask what has changed. A poll reads a thirtieth of the pages that hold only old events.
- **Tried, and undone:** The other pages were read after each poll, for half of the period, and left alone for 300 polls if such a read failed. That passed the test. But the check of that fix gave it a server with 5,000 events that allows 600 calls a minute. The extra reads use up that allowance, and polls then fail until it is renewed, so a call on a live event waits too.
  A client learns of such a limit only by reaching it, and it may be for a day. That is worse than this bug. Reading more pages within a smaller budget only moves the 1,000.
- **Tried, and not kept:** A long list was given the 21 calls a poll that a list of 1,000 already takes. That reads 5,000 events in 6 polls, not 30. On real controllers, with 5,000 events and 600 calls allowed a minute, it made 613 calls where 234 were made before, and polls were refused from 56 s on. So a live call could wait, and the edit is still not seen at once.
- **Why it has no fix:** An edit to an old event moves no other, and changes only its own page. The standard's query has no filter or order by the time of a change, and a page has at most 50 events. A server that ignores `active` must therefore be asked once for every 50 events in each poll, or an edit can hide in the page that was not read.
  At the default of 2 s, 5,000 events take 3,000 calls a minute. So any client either misses such an edit for some polls, or needs an allowance that it cannot learn without losing live calls. Only notices would escape that. A webhook needs a way in from the utility, and MQTT is optional for a server.
- **Test:** `TestOldEventsInALongListAreSeenAtOnceWhenCalledAgain`, expected to fail.
