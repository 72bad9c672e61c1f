# X4703: a tie between two registrars failed a key's only client

**Found by** the record of clients' requests, and then shown on real processes.

**How it showed.** A split left one run's seal at one registrar. The client ran again through another router, and the third registrar was paused as that answer ended. 12 of 12 got `answer_failed`, though nobody had had an answer.

**Cause.** A seal that only may have won was treated as one that has.

**Fix.** While the missing votes could still give its own run a quorum, a request waits for them, and then ends in `answer_interrupted`. A repeat that cannot join one such run tries the other. What wins a seal is unchanged. Now none of 12 fails.

**Tests.** `TestATieOfSealsWaitsForTheThirdRegistrar` and `TestARepeatThatCannotJoinOneRunOfATieJoinsTheOther` (`core/attempt`).

**Cost.** A client whose run has truly lost learns that only when the third registrar returns, or the other seal is upheld.
