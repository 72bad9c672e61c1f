# X7015: naming a fallback makes `connect` give up on a pinned answer after 3 s

- **Found by:** the second record of clients against the promises. 0.6.0 has it too.
- **How it showed:** All of home's routers were down for 4 s. Six of six answers that could not leave failed, where none did with no `--fallback`.
- **Cause:** The rule that gives a new request its quick 503 also ends answers that have begun. It [was chosen](../keys-across-sites.md) because drills score an answer that outwaits an outage as late.
- **Fix:** None has been tried. Keeping the client's patience for a begun answer is one line, but the scorer must then tell such a wait from lateness.
- **Test:** `TestAPinnedAnswerOutlastsAShortOutageBesideAFallback`, which is expected to fail.
