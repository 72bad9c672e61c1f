# A key that never ran was told that it may have had its answer

**Found by** the record of clients' requests.

**How it showed.** A router died as a request came, and the table then had no quorum for 35 s. The repeat got `answer_failed`.

**Cause.** A request that has not heard the table for 30 s may have missed a record's lapse. It could not tell its own isolation from an outage, in which no record lapses.

**Fix.** With a key that has no record, the leader says how long its last 30 ticks took. A request runs if it has waited for less.

**Tests.** `TestARepeatRunsAfterALongWaitOnlyIfTheTablesTimeStoodStill` fails without the fix. `TestAKeyWithNoRecordComesWithHowLongTheLastTicksTook` has the leader's side.

**What is left.** A leader that restarted in the outage cannot know when the earlier ticks were, so the repeat then still gets the error.
