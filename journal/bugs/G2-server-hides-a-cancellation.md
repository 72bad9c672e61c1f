# A server that honours `active` hid a cancellation, and the next call was missed

- **Found by:** the reading of the journal's leads.
- **How it showed:** A call of "now" ran to its end, was cancelled, and was then written again under a new name. No command followed.
- **Cause:** The server lists no event that is over. Without the cancellation, the second call looked like a change of name.
- **Fix:** For 25 hours after its end, each poll asks by id for one of the events of "now" that no list has. Only a version that asks nothing is taken from that, since an event may be unlisted because it is now for another site.
  Taking every return to the list for a new call was rejected: a change of name would then start a cut.
- **Test:** `TestACancellationThatTheServerDoesNotListIsStillSeen`.
- **Cost:** One more call a poll in those hours. A cancellation that comes later, or stands for fewer polls than there are such events, can still go unseen.
