# X3203: after a failover, a run with no reasoning left the seed as it was

- **Found by:** the second check of the fixes to the request path, on mocks that draw from the seed.
- **How it showed:** The second run made a bad call. The third had the same seed, and saved 0 of 17 answers.
- **Cause:** [The count of new starts](X2802-seed-repeats-a-bad-call.md) reaches the router only in an event's mark, and none was sent.
- **Fix:** Each new start sends an event. The third run saves 13 of 23, where half of all samples are bad.
- **Test:** `TestARunThatShowedNothingStillChangesTheSeed`.
- **Cost:** One chunk with an empty delta. Such starts now count toward the limit of eight.
