# LK8: made-up resumes went before a higher priority

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** A low-priority key repeated one short answer 60 times at once, with text and event ids of its own making. A high-priority key had all its requests refused.

**Cause.** Any word from a gate but "no such run" gave a resumed request the standing of a moved answer. That included the word that the run had written other text.

**Fix.** A request whose text is not its run's is placed as new work, whether that run has ended or is being read.

**Test.** `TestAResumeWithTextThatItsRunNeverSentIsNewWork` (`core/attempt`).

**What is left.** A gate that has just restarted, or is silent, cannot deny any run, so a client that names one still goes first. By reading, so does one that resumes an answer which it abandoned. `TestOneLostRunPutsOnlyOneSuccessorBeforeNewWork` shows the first.

**Tried, and reverted** (commit "Try giving each lost run one successor"). A router gave a moved answer's standing only to the first request that named a lost run.
Of 60 resumes that named one run, 1 then went first. Of 60 that each made up a run id, all 60 did, as before, since a restarted gate can deny no id.
It also takes the standing from a real client's second try, whose accepted answer a full pool could then refuse. That is the higher promise.

Only signed ids could stop the second kind. Gates of 0.6.0 sign none, so while they are supported an unsigned id must either go first or lose its answer.
