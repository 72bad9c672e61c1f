# X3703: a new leader could report again on an event that had stood for days

- **Found by:** reading the fix to X3703. It was shown in a test of the notes, not on processes, where it takes over 25 hours.
- **How it showed:** An event repeats, asks for one report, and is given an end days later. A leader that comes over 15 minutes after that end finds no note of the report, and sends it under a new name.
- **Cause:** The note lasted 25 hours from the report, or while the event was polled. A new leader looks back 25 hours from the event's end.
- **Fix:** The note on a live series is written again each hour, and lasts 26 hours from then.
- **Test:** `TestWhatWasSentIsKnownForAsLongAsANewLeaderLooksBack`.
- **Cost:** One memo an hour for each live series that sends nothing.
