# X4001: a healthy stream was moved just as its rank's prompt ended

- **Found by:** the check of the fixes to engines, on mock engines.
- **How it showed:** On two data-parallel ranks, an image held one up for 2.6 s while the other answered canaries. 4 to 7 of 10 streams ran twice. Now none does.
- **Cause:** Lulls were ignored while a prompt was read, and all counted once it had a token. Behind that, [the rule for stalls](T6-silences-on-an-engine.md) took a canary for proof with no counter to back it.
- **Fix:** That part of the rule is undone. A lull needs still counters, and none is counted while a prompt is read. An unstreamed call may be reading throughout, and so may a prompt whose client has left.
- **Test:** `TestAStreamThatAPromptHeldUpOnItsRankGoesOn`, `TestAnUnstreamedCallMayBeReadingItsPrompt`.
- **Cost:** With no metrics, a stalled stream waits 11 s again.
