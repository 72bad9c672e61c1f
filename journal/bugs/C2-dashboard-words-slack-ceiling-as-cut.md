# The dashboard worded a slack ceiling as a cut in force

- **Found by:** the reading of the journal's leads.
- **How it showed:** With a ceiling that held nothing back, the page showed a delivered cut and a full bar.
- **Cause:** Its summary and that tile went by the state alone.
- **Fix:** Both say that the ceiling holds nothing back.
- **Test:** e2e `TestTheDashboardCallsASlackCeilingNoCut`.
- **Cost:** None.
