# A moved answer that every engine turned down shut the pool to others

- **Found by:** the request-path check, as a lead, and shown on two mock engines.
- **How it showed:** Each engine gave one moved answer a 503 and served all else. It asked 86 times in 15 s, and 50 of 72 other requests were refused.
- **Cause:** Each 503 shuts its engine for 0.25 s, and an accepted request asks again for 10 minutes.
- **Fix:** Only a new request's 503 shuts an engine. A router already leaves that engine out of the answer's search, and pauses between searches.
- **Test:** `TestAMovedAnswerThatAnEngineTurnsDownDoesNotShutIt`.
- **Cost:** The answer asks more often: 532 times in those 15 s, beside no refusal in 65. An engine that is truly full is shut only by a new request.
