# An opt-out that 0.4.0 recorded outlasted the event's extension

- **Found by:** the reading of the journal's leads.
- **How it showed:** After an upgrade the utility extended an event that the site had opted out of. The site stayed out until the old end, though a new end calls it again.
- **Cause:** An id of 0.4.0 has the end of a piece, not of its interval, so any interval that held that end was taken for the same.
- **Fix:** It is another interval if the event has been written since, ends later, and has no piece that ends there.
- **Test:** The end of `TestCommandsRecordedUnderFormerIDsAreRecognised`.
- **Cost:** Such an opt-out also ends if the event that had cut it short goes and its own is edited, as it did in 0.4.0.
