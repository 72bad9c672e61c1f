# An edit to an old event in a long list takes up to 30 polls (open)

- **Found by:** the grid check.
- **How it shows:** Among 1,500 past events, two are called again. Neither has a command a poll later.
- **Cause:** OpenADR cannot ask what has changed. A poll reads a thirtieth of the pages that hold only old events.
- **Tried, and undone:** The other pages were read after each poll, for half of the period, and left alone for 300 polls if such a read failed. That passed the test. But the check of that fix gave it a server with 5,000 events that allows 600 calls a minute. The extra reads use up that allowance, and polls then fail until it is renewed, so a call on a live event waits too.
  A client learns of such a limit only by reaching it, and it may be for a day. That is worse than this bug. Reading more pages within a smaller budget only moves the 1,000.
- **Test:** `TestOldEventsInALongListAreSeenAtOnceWhenCalledAgain`, expected to fail.
