# Accepted answers ended in an error after 20 s with no quorum

**Found by** a run on `ebbgate up`, with simulated accelerators, and the check of 0.6.0's clients.

**How it showed.** All controllers died under load, and 71 of 981 answers with callers' keys ended in `answer_interrupted`. An SDK's plain retry that had joined its key's run waited only 2 s.

**Cause.** A router gave the table 20 s, and `resume` 30 s. The shorter wait is for clients that try another router, and `Resumed` stood for that, though joining a run sets it too.

**Fix.** A router waits for as long as a plain client does. Whether a client repeats requests is decided once, from what it sent. `resume` spends no patience on the table.

**What that broke.** A check of the fix cut one router off from the controllers for 135 s. A second client waited there, found the record gone, and got a second answer. Now a request that has had no word from the table for 30 s fails if the key has no record. So does a second client whose router was paused for that long. `resume` carries that time from try to try in `Ebbgate-No-Table-Ms`. A table with no quorum keeps its records, so those answers still end whole.

**Tests.** `TestAClientThatWaitedOutAKeysRecordGetsNoOtherAnswer`, `TestARepeatSaysHowLongTheKeyTableHasNotAnswered`, `TestWithNoQuorumARunningAnswerWaitsForItsEnd`, `TestAPlainRetryThatHasJoinedItsRunWaitsForTheQuorum`.

**Cost.** A waiting answer holds its connection, its memory and its place under its API key's cap, and a stopping router waits for it until `--drain-timeout`. No new caller's key is accepted meanwhile, so their number does not grow.
