# WA4: a peer's shorter context cut answers short

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** 5 of 6 answers of 200 tokens ended at 93 with `length`.
- **Cause:** The peer asked only that the prompt fit, and did not know the sender's context.
- **Fix:** [The terms](../terms-for-peers.md) of a forward and of a lease carry the context that the request may fill.
- **Test:** `TestAPeerWithAShorterContextTakesOnlyAnswersThatCannotOutgrowIt` and `TestNoRoomIsGrantedForRequestsThatRoutersWouldDecline`.
- **Cost:** A peer with a shorter context lends room only if `max_tokens` bounds 95% of the work. Both sites must be upgraded, since 0.6.0 neither sends nor reads the figure.
