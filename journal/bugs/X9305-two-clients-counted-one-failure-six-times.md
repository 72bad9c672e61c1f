# X9305: two clients of a key counted one failure six times

- **Found by** the record of clients' requests. The fixes of K4 and X7601 made it.
- **How it showed.** An engine died in a full pool, and its answers waited over 8 s for room. All 8 clients of 4 keys got `answer_failed`, for "6 instances in a row". With one client for each key, none did.
- **Cause.** While the holder looks for room, its dead run has no reader. The other client took that over and was told of its failure, and then the first did the same. Each counted every telling as another dead engine.
- **Fix.** A run's failure counts once for each request, at home or at a peer. A telling also does not begin the 20 s for a dead pool again. At first it did if the run had started nothing, so that two clients waited on a dead pool for ever. The clients still take turns, which gives both the same text, so either can move the answer.
- **Tests.** `TestTwoClientsThatWaitForRoomCountTheirRunsFailureOnce` and `TestAClientThatTakesOverADeadRunAtAPeerAgainCountsItsFailureOnce` failed without the fix. On separate processes, 0 of 16 clients now fail in the full pool, and 0 of 12 through `connect` while engines restart for 18 s.
- **Cost.** None is known.
