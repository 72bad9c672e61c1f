# An answer was lost as it ended, after a long wait for the table

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** One router reached no controller for 155 s. Its clients then got their ends, and four repeats of four got `answer_failed` 2 s later.

**Cause.** A router closes the gate's stream before it waits for the table. The text then expired after 145 s, while the unfinished record lasted 180 s.

**Fix.** A request that waits to finish has the gate prolong its text each 30 s. For a peer's answer of which home has no copy, home keeps the stream open, and the peer's router does the same.

**Tests.** `TestAnAnswerThatOutwaitsItsTextsTimeForTheTableIsStillKept` and `TestAPeersAnswerWithNoCopyAtHomeIsKeptWhileItWaitsForTheTable` fail without their fixes.

**Cost.** One small message each 30 s.
