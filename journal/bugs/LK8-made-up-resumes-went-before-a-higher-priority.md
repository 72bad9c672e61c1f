# LK8: made-up resumes went before a higher priority

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** A low-priority key repeated one short answer 60 times at once, with text and event ids of its own making. A high-priority key had all its requests refused.

**Cause.** Any word from a gate but "no such run" gave a resumed request the standing of a moved answer. That included the word that the run had written other text.

**Fix.** A request whose text is not its run's is placed as new work, whether that run has ended or is being read.

**Test.** `TestAResumeWithTextThatItsRunNeverSentIsNewWork` (`core/attempt`).

**What is left.** A gate that has just restarted, or is silent, cannot deny any run, so a client that names one still goes first. By reading, so does one that resumes an answer which it abandoned. Signed event ids and a record of each run's one successor would close both. `TestOneLostRunPutsOnlyOneSuccessorBeforeNewWork` shows the first.
